#!/usr/bin/env python3
"""A node that is behind gives a cut-short signed log as whole, and `prove` then refuses a sealed Violation.

1. Three nodes serve a small fleet. n1's disk fills up to 200 MiB of room (a preloaded statvfs), so it takes no more evidence.
   It stays healthy, as documented. The other two acknowledge, seal and decide.
2. A Violation from 4 s later has been sealed for 8 s. Each node is asked for that agent's /v1/log through its window.
3. `jigsaw prove` is run for that Violation, up to 12 times.

Expected (a sealed Violation is provable; only a whole stream has its `end` line): each node gives the whole
log or an error, and every `prove` exits 0. Control: the disk does not fill. It needs gcc.
"""

from rig import *


def body(folder, closers):
    fleet = Fleet(folder, 200, squads=3)
    cluster = Cluster(folder, closers, fleet.mission)
    cluster.swarm(fleet.trace, folder / "acks.jsonl")
    env, full = fillable_disk(folder)
    cluster.ready()
    cluster.kill("n1")
    cluster.start("n1", **env)
    cluster.ready()
    until(lambda: cluster.whole("n1", "evidence?agent=d0a"), 60, "the first events")
    time.sleep(4)
    if not CONTROL:
        full.touch()
        until(lambda: not cluster.is_ready("n1"), 20, "n1 to see that its disk is full")
    t, zone = min(breach for breach in fleet.breaches if breach[0] > now() + 4000)
    sleep_until(t + 10_000)
    record = (cluster.whole("n2", f"verdicts?rule=radio&place={zone}&from={t}&to={t + 1}") or [{}])[
        0
    ]
    if (record.get("answer"), record.get("evidence")) != ("violation", "complete"):
        raise SetUp(f"no sealed Violation: {record}")

    route = f"log?agent={record['events'][0]['agent']}&window={t // 2000}"
    lengths = {
        node: len(lines)
        for node in cluster.nodes
        if (lines := cluster.whole(node, route)) is not None
    }
    if "n2" not in lengths:
        raise SetUp("n2 gives no log")
    for run_number in range(1, 13):
        proof = cluster.cli(
            "prove", "radio", zone, t, "--out", folder / f"proof-{run_number}.jsonl.gz"
        )
        if proof.returncode:
            break
    said = (
        f"exits {proof.returncode}: {proof.stderr.strip().splitlines()[-1]}"
        if proof.returncode
        else "and all before it exit 0"
    )
    return (
        len(set(lengths.values())) > 1 or proof.returncode != 0,
        f"lines in logs that claim to be whole: {lengths}; `prove` number {run_number} {said}",
    )


run(body)
