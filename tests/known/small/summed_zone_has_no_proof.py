#!/usr/bin/env python3
"""`prove` refuses a sealed Violation of a zone that regions sum up.

1. 10,001 southern agents can reach a northern zone, so it is summed.
2. One of them and a northern one emit 60 each, of a budget of 100.

Expected (docs/shift/proofs.md: a Violation can be proved once its events are sealed): `prove` exits 0.
Control: the south has one agent.
"""

import time

from trial import APART_M, CONTROL, SetUp, at, now_ms, play


def steps(t):
    t.write_mission(["north", "south"], border=True)
    there = at(APART_M / 2)
    with (t.files / "roster.csv").open("a") as roster:
        for n in range(0 if CONTROL else 10_000):
            roster.write(f"s{n},s{n // 500},south,{there['lat']},{there['lon']},2,,0,300,\n")
    t.create("north", "south")
    time.sleep(8)
    broken = now_ms()
    for name in "north-b", "south-b":
        t.robots[name].send(type="emit", amount=60, t=broken)
    t.await_answer("n1", "border-zone", "violation", broken)
    time.sleep(15)
    proved = t.ask("prove", "radio", "border-zone", broken, "--out", t.dir / "proof", ok=False)
    if proved.returncode and "sum this zone up" not in proved.stderr:
        raise SetUp(proved.stderr)
    return proved.returncode != 0, f"prove exits {proved.returncode}: {proved.stderr.strip()}"


play(steps)
