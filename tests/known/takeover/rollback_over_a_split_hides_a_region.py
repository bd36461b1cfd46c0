#!/usr/bin/env python3
"""The old nodes go back to snapshots from before `add-region`. The new region runs on, but `status` and `verdicts` hide its Violations.

South is split off. n1-n3 start from copies of `data/` from before that, and `cluster resume` is given as `status` asks.
`--control` takes the snapshots after the split.
"""

import shutil
import signal
import time

from rig import CONTROL, now_ms, play, say, until

OLD, NEW = ("n1", "n2", "n3"), ("n4", "n5", "n6")


def steps(t):
    def snapshot():
        t.signal(signal.SIGSTOP, *OLD)
        for node in OLD:
            shutil.copytree(t.home(node) / "data", t.dir / f"snapshot-{node}")
        t.signal(signal.SIGCONT, *OLD)

    def breach():
        since = now_ms()
        t.robots["south-1"].send(type="emit", amount=150)
        t.await_answer("n4", "south-zone", "violation", since)

    def shown():
        return [
            (r["from"][14:], r["to"][14:], r["answer"])
            for r in t.lines("verdicts", "--place", "south-zone")
        ]

    t.write_mission(["north", "south"])
    t.create(deploy=True)
    t.await_answer("n1", "south-zone", "clear", now_ms())
    if not CONTROL:
        snapshot()
    t.order(
        "cluster",
        "add-region",
        "south=" + ",".join(map(t.host, NEW)),
        "--base-port",
        t.base,
        "--wait",
        100,
    )
    if CONTROL:
        snapshot()
    breach()
    say("before:", shown())
    t.kill(*OLD)
    t.wipe(*OLD)
    for node in OLD:
        shutil.copytree(t.dir / f"snapshot-{node}", t.home(node) / "data")
    t.start(*OLD)
    until(lambda: t.http("n1", "ready")[0] == 200, 30)
    time.sleep(5)
    resumed = t.order("cluster", "resume", ok=False)
    say("resume:", resumed.returncode, resumed.stdout, resumed.stderr)
    breach()
    time.sleep(8)
    after, status = shown(), t.ask("status", ok=False)
    say("after:", after)
    say(
        "n4 itself:",
        [(r["from"][14:], r["answer"]) for r in t.stream("n4", "verdicts?place=south-zone")],
    )
    say(
        "with --region south:",
        [
            (r["from"][14:], r["answer"])
            for r in t.lines("verdicts", "--region", "south", "--place", "south-zone")
        ],
    )
    say("status exits", status.returncode, status.stdout, status.stderr)
    return not any(run[2] == "violation" for run in after), f"south-zone: {after}"


play(steps)
