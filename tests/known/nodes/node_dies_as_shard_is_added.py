#!/usr/bin/env python3
"""One node's death during `cluster rebalance` leaves a shard that never starts, and no change of the mission is taken again.

1. Three nodes serve a small fleet. Three more are added, and `cluster rebalance` is run.
2. One of the new shard's three nodes is killed as it begins to open that shard. It stays down; the other five run on.
3. After 75 s, which is past the 60 s after which a spare takes over, a robot is stood down.

Expected (after one node's death a spare takes over): the five nodes serve, no shard is unavailable, and the order
is carried out. The new shard may as well be given up. Control: that node is killed just after `rebalance` has returned.
"""

from rig import *


def body(folder, closers):
    fleet = Fleet(folder, 230)
    cluster = Cluster(folder, closers, fleet.mission)
    cluster.swarm(fleet.trace, folder / "acks.jsonl")
    feed = cluster.watch()
    for _ in range(3):
        cluster.add()
    cluster.ready()
    cluster.order("cluster", "rebalance", "--shards", "1")

    pids = {node: cluster.pid(node) for node in cluster.nodes}
    opened = {node: str(cluster.data(node) / "raft-shard-1") for node in cluster.nodes}
    command = threading.Thread(
        target=cluster.cli, args=("cluster", "rebalance", "--wait", "20", "--reason", "More nodes")
    )
    command.start()
    victim = None
    while not victim and command.is_alive():
        victim = next((node for node, path in opened.items() if os.path.exists(path)), None)
    if not victim:
        raise SetUp("no shard was added")
    if CONTROL:
        command.join()
    os.kill(pids[victim], signal.SIGKILL)
    died = now()
    command.join()
    others = [node for node in cluster.nodes if node != victim]

    sleep_until(died + 75_000)
    waiting = [node for node in others if cluster.get(node, "health")[0] != 200]
    away = cluster.status().get("unavailable_shards")
    asked = now()
    order = cluster.cli("agent", "stand-down", fleet.agents[0], "--reason", "Packed away")
    answered = now()
    time.sleep(6)
    waits = fleet.waits(feed, asked, answered)
    longest = "never" if None in waits else f"{max(waits, default=0)} ms"
    return bool(waiting or away or order.returncode), (
        f"75 s after {victim} died: nodes that fail /v1/health {waiting}, unavailable shards {away or []}, `agent stand-down`"
        f" exits {order.returncode}; the slowest Violation during that order came after {longest}"
    )


run(body)
