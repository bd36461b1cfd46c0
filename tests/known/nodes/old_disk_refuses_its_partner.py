#!/usr/bin/env python3
"""A node that restarts from an old disk beside a dead node refuses its partner's calls, and the cluster stops for good.

1. Three nodes serve a small fleet. n3's folder is copied while it is stopped, without `witness/`, as a disk's backup would be.
2. n4 is added, and n1 is drained to it.
3. n2 is killed and stays down. `status` comes to say that the others hold every commit and event.
4. n3 restarts from the copy. It knows only n1 and n2.

Expected (promise 8: it may restart with any disk and no operator): within 45 s n3 serves, and Violations are
shown again. Control: only `data/` is put back, so the folder keeps its `latest-placement.bin`.
"""

from rig import *


def body(folder, closers):
    fleet = Fleet(folder, 230, squads=3)
    cluster = Cluster(folder, closers, fleet.mission)
    cluster.swarm(fleet.trace, folder / "acks.jsonl")
    feed = cluster.watch()
    until(lambda: feed, 60, "the first verdict")
    cluster.ready()
    cluster.kill("n3")
    shutil.copytree(cluster.home("n3"), folder / "copy", ignore=shutil.ignore_patterns("witness"))
    cluster.start("n3")
    cluster.add()
    cluster.ready()
    cluster.order("cluster", "drain", "n1")
    if cluster.cli("cluster", "ready").returncode:
        raise SetUp("the cluster is not ready after the drain")

    cluster.kill("n2")
    cluster.await_pair_without("n2")
    cluster.kill("n3")
    if CONTROL:
        shutil.rmtree(cluster.data("n3"))
        shutil.copytree(folder / "copy" / "data", cluster.data("n3"))
    else:
        (cluster.home("n3") / "witness").rename(folder / "copy" / "witness")
        shutil.rmtree(cluster.home("n3"))
        (folder / "copy").rename(cluster.home("n3"))
    cluster.start("n3")
    started = now()

    def decides():
        return any(wait is not None for wait in fleet.waits(feed, started, now()))

    if until(lambda: decides() and cluster.get("n3", "health")[0] == 200, 45):
        return (
            False,
            f"n3 served, and Violations were shown again, {now() - started} ms after its start",
        )
    return (
        True,
        f"45 s after n3's start, {'some' if decides() else 'no'} later Violation was shown; n3 says: {cluster.complaint('n3')[:160]}",
    )


run(body)
