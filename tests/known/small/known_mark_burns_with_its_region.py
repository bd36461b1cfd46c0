#!/usr/bin/env python3
"""A region and a robot burn before a late record is mirrored. A Clear that was shown to be wrong is a plain Clear again.

Steps: north has a Clear, which is mirrored. North is cut off. Its robot reports an emission of that window late, and north marks the Clear
`contradicted`. North and the robot burn. South takes over, is resumed, and the robot is declared lost from now.

Expected: that window is not a plain Clear. --control lets the record be mirrored.
"""

import time

from trial import CONTROL, WINDOW_MS, now_ms, play, until


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    window = (now_ms() + 6000) // WINDOW_MS * WINDOW_MS
    verdict = lambda node: t.windows(node, "place=north-zone").get(("north-zone", window), {})
    until(lambda: verdict("n1").get("answer") == "clear", 60, "a Clear")
    time.sleep(6)
    t.await_mirror("n1")
    if not CONTROL:
        t.cut("north")
    t.robots["north-1"].send(type="emit", amount=150, t=window + 500)
    until(lambda: verdict("n1").get("contradicted"), 30, "the mark")
    if CONTROL:
        t.await_mirror("n1")
    t.robots["north-1"].kill()
    t.burn("n1", "n2", "n3")
    until(lambda: not t.take_over("north", ok=False).returncode, 60, "the take-over")
    t.resume("north")
    t.order("agent", "lose", "north-1", "--from", "now")
    time.sleep(8)
    after = until(lambda: verdict("n4"), 20, "the window's record")
    plain = (after["answer"], after.get("evidence"), after.get("contradicted", False)) == (
        "clear",
        "complete",
        False,
    )
    return (
        plain,
        f"the contradicted Clear now reads {after['answer']}/{after.get('evidence')}; it has its mark: {after.get('contradicted', False)}",
    )


play(steps)
