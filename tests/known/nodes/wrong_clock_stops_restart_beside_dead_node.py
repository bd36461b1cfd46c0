#!/usr/bin/env python3
"""With one clock a second out, `status` says that a node may restart beside a dead one. It then never serves.

1. Three nodes serve a small fleet. n1's clock is set 1 s ahead (libfaketime), which does no harm.
2. n3 is killed and stays down. Verdicts go on, and `status` comes to say that the others hold every commit and event.
3. n2, whose clock is right, is restarted with its own disk. If it does not serve, that is repeated up to five times,
   until it has won the shard's election.

Expected (promise 8; one wrong clock delays nothing): within 30 s n2 serves, and from then Violations are
shown within 5 s. It would also be right if `status` never said that a restart is safe. Control: n1's clock stays right.
"""

from rig import *


def body(folder, closers):
    fleet = Fleet(folder, 230, squads=3)
    cluster = Cluster(folder, closers, fleet.mission)
    cluster.swarm(fleet.trace, folder / "acks.jsonl")
    feed = cluster.watch()
    env, set_ahead = settable_clock(folder)
    cluster.ready()
    cluster.kill("n1")
    cluster.start("n1", **env)
    cluster.ready()
    if not CONTROL:
        set_ahead(1)
        until(
            lambda: (cluster.get("n1", "health")[1] or [{}])[0].get("clock_offset_ms", 0) > 900,
            20,
            "n1's clock to be wrong",
        )

    cluster.kill("n3")
    died = now()
    try:
        cluster.await_pair_without("n3")
    except SetUp:
        if CONTROL:
            raise
        return False, "status never said that a restart is safe"
    if all(wait is None for wait in fleet.waits(feed, died, now())):
        raise SetUp("no verdicts beside the dead node")
    for restarts in range(1, 7):
        cluster.kill("n2")
        logged = len(cluster.log("n2"))
        cluster.start("n2")
        until(
            lambda: (
                cluster.get("n2", "health")[0] == 200
                or cluster.complaint("n2").startswith("the time")
            ),
            40,
        )
        serves = until(lambda: cluster.get("n2", "health")[0] == 200, 30 if restarts == 1 else 3)
        leads = "leads group shard-0" in cluster.log("n2")[logged:]
        if serves or leads:
            break
        cluster.await_pair_without("n3")
    begin = now() + 2000
    time.sleep(17)
    waits = fleet.waits(feed, begin, begin + 10_000)
    missed = sum(wait is None or wait > 5000 for wait in waits)
    state = "serves" if serves else f"does not serve, and awaits {cluster.complaint('n2')[:90]}"
    return not serves or missed > 0, (
        f"after restart {restarts} n2 {state}; it {'won' if leads else 'lost'} the shard's election,"
        f" and {missed} of {len(waits)} later Violations were not shown in 5 s"
    )


run(body)
