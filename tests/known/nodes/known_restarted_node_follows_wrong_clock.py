#!/usr/bin/env python3
"""A node whose own clock is right follows its partner's wrong one.

1. Three nodes serve a small fleet. n3 is killed and stays down, and n2 restarts beside it as promise 8 allows.
2. n1's clock is set 60 s back (libfaketime). n2's stays right.

Expected (a node keeps to the nodes' median): 4 s later each node gives the true time to within a second, or has
stopped serving. Control: n2 does not restart, and so still remembers n3's clock.
"""

from rig import *


def body(folder, closers):
    fleet = Fleet(folder, 200, squads=3)
    cluster = Cluster(folder, closers, fleet.mission)
    cluster.swarm(fleet.trace, folder / "acks.jsonl")
    feed = cluster.watch()
    env, set_ahead = settable_clock(folder)
    cluster.ready()
    cluster.kill("n1")
    cluster.start("n1", **env)
    cluster.ready()
    time.sleep(2)
    cluster.kill("n3")
    cluster.await_pair_without("n3")
    if not CONTROL:
        cluster.kill("n2")
        cluster.start("n2")
        until(lambda: cluster.get("n2", "health")[0] == 200, 40, "n2 to serve")
        time.sleep(8)

    set_ahead(-60)
    time.sleep(4)
    errors = {}
    for node in "n1", "n2":
        status, lines = cluster.get(node, "time")
        if status == 200 and cluster.get(node, "health")[0] == 200:
            errors[node] = round((lines[0]["now_ms"] - now()) / 1000)
    begin = now()
    time.sleep(17)
    waits = fleet.waits(feed, begin, begin + 12_000)
    missed = sum(wait is None or wait > 5000 for wait in waits)
    return any(abs(error) > 1 for error in errors.values()), (
        f"the serving nodes' times are off by {errors} s; {missed} of {len(waits)} later Violations were not shown in 5 s"
    )


run(body)
