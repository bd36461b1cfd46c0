#!/usr/bin/env python3
"""A Violation that was shown behind a cut is a plain Clear after the take-over, if its robot had said `off ... until`.

1. Two regions. A northern robot says `off` for an hour, and that is mirrored. North is cut off.
2. The robot is back early, and breaks north's zone. North shows the Violation. The robot is switched off.
3. North burns, is taken over, and is resumed.

Expected (P7, P21, P249, P250): the window is `unavailable` until that robot is heard or declared lost.
`--control` leaves the `off` out.
"""

import time

from rig import CONTROL, SetUp, ms, now_ms, play, until


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    robot = t.robots["north-1"]
    if not CONTROL:
        robot.beating = False
        time.sleep(0.7)
        robot.send(type="off", until=now_ms() + 3_600_000)
    t.await_answer("n1", "north-zone", "clear", now_ms() + 4000)
    t.await_mirror("n1")
    t.cut("north")
    time.sleep(4)
    robot.beating = True
    time.sleep(3)
    broken = now_ms()
    robot.send(type="emit", amount=150)
    window = ms(t.await_answer("n1", "north-zone", "violation", broken)["from"])
    robot.kill()
    t.burn("n1", "n2", "n3")
    t.take_over("north")
    t.resume("north")

    def verdict():
        return t.windows("n4", "place=north-zone").get(("north-zone", window), {})

    until(lambda: verdict().get("answer") == "clear", 20)
    if not (after := verdict()):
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
