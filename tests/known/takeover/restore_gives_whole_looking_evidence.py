#!/usr/bin/env python3
"""After a restore, `evidence` exits 0 with none of an unheard robot's acknowledged events.

A backup is taken. north-1 emits, which `evidence` shows, and is switched off. North's disks are lost, restored and resumed.
After a take-over the same question exits 4. `--control` leaves the robot running.
"""

import time

from rig import CONTROL, now_ms, play, say, until

NORTH = "n1", "n2", "n3"


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.order("cluster", "backup", t.dir / "monday")
    time.sleep(3)
    acted = now_ms()
    t.robots["north-1"].send(type="emit", amount=150)
    t.await_answer("n1", "north-zone", "violation", acted)
    time.sleep(4)
    question = (
        "evidence",
        "--agent",
        "north-1",
        "--from",
        acted - 1000,
        "--to",
        acted + 2000,
        "--json",
    )
    before = until(lambda: t.ask(*question).stdout, 10, "the evidence")
    if not CONTROL:
        t.robots["north-1"].kill()
    t.kill(*NORTH)
    t.wipe(*NORTH)
    for node in NORTH:
        t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
    t.start(*NORTH)
    until(lambda: t.order("cluster", "resume", ok=False).returncode == 0, 90, "the resume", 2)
    time.sleep(12)
    for words in (
        ("verdicts", "--from", acted, "--to", acted + 1),
        ("mission", "backtest", t.files / "mission.yaml", "--from", acted, "--to", acted + 1),
    ):
        say(t.ask(*words, ok=False).stdout)
    after = t.ask(*question, ok=False)
    return (
        after.returncode == 0 and '"emit"' not in after.stdout,
        f"{len(before.splitlines())} events before; now {len(after.stdout.splitlines())}, exit {after.returncode}, stderr {after.stderr!r}",
    )


play(steps)
