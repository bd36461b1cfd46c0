#!/usr/bin/env python3
"""Two lost disks beside a third that is up to date and keeps running now leave the outage Unknown, if any robot is stored.

1. One robot works, and one is stored and never switched on. `cluster ready`.
2. n1 and n2 are killed, lose `data/` but not `witness/`, and start again. n3 runs throughout.

Expected (failures.md: "Nothing is lost"), as in 0.6.0: all windows end Clear. --control wipes only n1.
"""

from trial import CONTROL, now_ms, play


def steps(t):
    t.write_mission(["north"], stored=("north-2",))
    t.create()
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.ask("cluster", "ready")
    t.kill("n1", "n2")
    t.wipe(*("n1",) if CONTROL else ("n1", "n2"))
    t.start("n1", "n2")
    t.await_ready(*t.homes)
    back = now_ms()
    t.await_answer("n3", "north-zone", "clear", back + 10_000)
    left = [
        (r["from"], r["to"], [m["cause"] for m in r["missing"]])
        for r in t.stream("n3", f"verdicts?place=north-zone&to={back}")
        if r["answer"] != "clear"
    ]
    return any("history_lost" in causes for *_, causes in left), f"not Clear: {left}"


play(steps)
