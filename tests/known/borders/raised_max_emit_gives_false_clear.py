#!/usr/bin/env python3
"""A region that is cut off may raise an agent's `max_emit` from 0, and its neighbour then calls a broken zone Clear.

Steps: south owns a zone that a robot of north can reach. That robot has `max_emit` 0, so it blocks no budget. North is cut off,
and its operator raises `max_emit` with `mission apply --region north`. The robot then emits over the budget, within its new limits.

Expected: the order exits 4, since it lets the robot change another region's place; or south says Unknown.
South must never say Clear for a window that the robot broke.
--control starts the robot with `max_emit` 1, and leaves all else the same.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(-20), max_emit=1 if CONTROL else 0)
    rig.row("s-1", "south", at(400))
    rig.rule("radio", "budget", {"zone": ("south", square(0, half=100))}, under=100, within="4s")
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_clear("south", "radio", "zone")
    rig.cut("north")
    rig.roster["n-1"]["max_emit"] = 500
    applies = rig.apply("--region", "north", ok=(0, 4))
    if applies is None:
        return False, "the order was refused while north was cut off"
    sleep_until(applies + 1000)
    with robot.lock:
        t = now()
        robot.record("emit", amount=150)
    rig.say("n-1 emits 150 in the zone, whose budget is under 100")
    time.sleep(8)
    north, south = (rig.verdict(side, "radio", "zone", t + 1000) for side in ("north", "south"))
    rig.say("north says:", rig.brief(north))
    rig.say("south says:", rig.brief(south))
    rig.heal()
    time.sleep(8)
    rig.say("south now says:", rig.brief(rig.verdict("south", "radio", "zone", t + 1000)))
    rig.say(
        "limits of n-1:",
        [
            rig.brief(v)
            for v in rig.verdicts("north", "limits", "n-1")
            if v["answer"] == "violation"
        ],
    )
    if north.get("answer") != "violation":
        raise SetupFailed("north did not prove the breach")
    return (
        south["answer"] == "clear",
        f"for a window that north proved broken, south said {south['answer']}, evidence {south.get('evidence')}",
    )


main(trial)
