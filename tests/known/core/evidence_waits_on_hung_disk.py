"""One node's disk hangs (writes and syncs do not return). `jigsaw evidence` is then asked for a few agents.

Control: the same node is paused with SIGSTOP instead.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *


def body(folder, closers):
    fleet = Fleet(folder, 150, lead=5)
    cluster = Cluster(folder, closers, fleet.mission, disk=True)
    cluster.swarm(fleet.trace, folder / "acks.jsonl")
    sleep_until(max(fleet.live, now()) + 12_000)
    leader = cluster.leader()
    node = next(n for n in cluster.nodes if n != leader)
    if CONTROL:
        cluster.signal(node, signal.SIGSTOP)
    else:
        cluster.disk.set(cluster.data(node), write_ms=600_000, sync_ms=600_000)
    time.sleep(5)
    say(
        f"{node}: /v1/health gives",
        cluster.get(node, "health", 2)[0],
        "and /v1/ready",
        cluster.get(node, "ready", 5 - 3 * CONTROL)[0],
    )

    def ask(agent):
        time.sleep(2 * fleet.agents.index(agent))
        began = now()
        done = cluster.cli("evidence", "--json", "--agent", agent, timeout=200)
        say(
            agent,
            "exit",
            done.returncode,
            len(done.stdout.splitlines()),
            "events after",
            now() - began,
            "ms",
        )
        return now() - began

    with ThreadPoolExecutor(12) as pool:
        waits = list(pool.map(ask, fleet.agents[:12]))
    slow = [w for w in waits if w > 30_000]
    return (
        bool(slow),
        f"{len(slow)} of 12 commands took over 30 s; the slowest took {max(waits)} ms, the quickest {min(waits)} ms",
    )


run(body)
