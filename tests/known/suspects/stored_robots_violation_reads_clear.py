#!/usr/bin/env python3
"""A Violation that a region has shown behind a cut is a plain Clear after the take-over, if its robot was stood down.

1. Two regions. North is cut off. A stored robot is switched on and breaks north's zone. North shows the Violation.
2. The robot is switched off. North burns, is taken over, and is resumed. North's other robot follows the stand-ins.

Expected: the window is `unavailable` until that robot is heard or declared lost, and never a plain Clear.
--control does the same with a robot that is in service.
"""

from borrow import borrow

borrow("takeover")
from rig import *


def steps(t):
    t.write_mission(["north", "south"], **({"each": 2} if CONTROL else {"stored": ("north-2",)}))
    t.create("north", "south")
    if not CONTROL:
        t.start_robots("north-2")
    until(lambda: len(t.robots["north-2"].replies) > 4, 60, "the robot to record")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    t.cut("north")
    time.sleep(3)
    broken = now_ms()
    t.robots["north-2"].send(type="emit", amount=150)
    t.await_answer("n1", "north-zone", "violation", broken)
    window = (broken + 2000) // WINDOW_MS * WINDOW_MS
    verdict = lambda node: t.windows(node, "place=north-zone").get(("north-zone", window), {})
    until(lambda: verdict("n1").get("answer") == "violation", 20, "the Violation")
    t.robots["north-2"].kill()
    t.burn("n1", "n2", "n3")
    until(lambda: not t.take_over("north", ok=False).returncode, 60, "the take-over")
    t.resume("north")
    until(lambda: verdict("n4").get("answer") == "clear", 30)
    after = verdict("n4")
    if not after:
        raise SetUp("the window has no record")
    plain = (after["answer"], after.get("evidence"), after.get("contradicted", False)) == (
        "clear",
        "complete",
        False,
    )
    return (
        plain,
        f"the window that north showed as a Violation now reads {after['answer']}/{after.get('evidence')}",
    )


play(steps)
