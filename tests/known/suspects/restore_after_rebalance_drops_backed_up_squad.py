#!/usr/bin/env python3
"""A restore leaves out evidence that its backup holds, if a survivor knows that the squad has since moved off the restored node.

1. Three nodes store a short flight, and the robots go home. `cluster backup`. Only one node's copy is kept, since "one node has everything".
2. n4 and n5 are added, and `cluster rebalance` moves some squads off that node.
3. Four of the five disks are lost. That node is restored, and all five start together. `cluster resume`.

Expected (docs/cluster/operations.md: "Those without a backup fill from the others"): every event from before the backup is
there, or the restore or the query says that it is not. --control leaves out the rebalancing.
"""

from borrow import borrow

borrow("nodes")
from rig import *

OLD = "n1", "n2", "n3"


def body(folder, closers):
    fleet = Fleet(folder, 20, squads=12, lead=-30)
    cluster = Cluster(folder, closers, fleet.mission)
    if cluster.swarm(fleet.trace, folder / "acks").wait(120):
        raise SetUp("the swarm failed")
    events = lambda node, agent, more="": cluster.whole(node, f"evidence?agent={agent}{more}")
    cluster.ready()
    stored = {
        agent: len(until(lambda: events("n1", agent), 20, "the evidence")) for agent in fleet.agents
    }
    cluster.order("cluster", "backup", folder / "monday")
    cluster.add(), cluster.add()
    cluster.ready()
    restored, survivor = "n1", "n2"
    if not CONTROL:
        say(cluster.order("cluster", "rebalance", "--shards", "1", timeout=200)[-300:])
        cluster.ready()
        left = [
            [node for node in OLD if not events(node, agent, "&relay=false")]
            for agent in fleet.agents[::2]
        ]
        say("the old nodes that each squad has left:", left)
        if len(most := max(left, key=len)) < 2:
            raise SetUp("no squad has left two of the old nodes")
        restored, survivor = most[:2]
    cluster.kill(*cluster.nodes)
    for node in set(cluster.nodes) - {survivor}:
        shutil.rmtree(cluster.data(node))
    restore = subprocess.run(
        [JIGSAW, "cluster", "restore", folder / "monday" / restored, cluster.home(restored)],
        capture_output=True,
        text=True,
    )
    say(f"{survivor} survives; restore of {restored}:", restore.returncode, restore.stderr.strip())
    if restore.returncode:
        return False, "the restore is refused: " + restore.stderr.strip()[-200:]
    for node in cluster.nodes:
        cluster.start(node)
    until(
        lambda: cluster.cli("cluster", "resume", "--reason", "Restored").returncode in (0, 2),
        90,
        "`cluster resume`",
    )
    cluster.ready()
    time.sleep(10)
    after = {agent: events(survivor, agent) for agent in fleet.agents}
    say({agent: lines and len(lines) for agent, lines in after.items()})
    short = {
        agent: stored[agent] - len(lines)
        for agent, lines in after.items()
        if lines is not None and len(lines) < stored[agent]
    }
    return (
        short,
        f"all five nodes are ready; whole answers lack {sum(short.values())} of the backup's {sum(stored.values())} events, of {len(short)} robots",
    )


run(body)
