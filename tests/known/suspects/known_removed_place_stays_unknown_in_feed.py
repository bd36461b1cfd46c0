#!/usr/bin/env python3
"""The feed announces an Unknown, and its place is then removed from before that window. No record ever closes it.

Steps: the only robot is jammed, so two cells and its `limits` are undecided. One cell is removed, from the jam's start. The robot comes back.

Expected: a reader of the feed ends with what `verdicts` says, and does not wait for that window for ever. A refusal of
the order is right too. --control removes the cell from now.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0))
    cells = {"yard": (None, square(0)), "shed": (None, square(10))}
    rig.rule("crowding", "occupancy", cells, at_most=1)
    rig.up()
    robot, feed = rig.fleet()["d-1"], Feed(rig, "north")
    rig.await_clear("north", "crowding", "yard")
    robot.jammed = True
    jam = now() // rig.window * rig.window + 4000
    wait(lambda: feed.about("crowding", "yard", jam + 2000), "the Unknown")
    del cells["yard"]
    if not rig.apply(*([] if CONTROL else ["--from", jam]), ok=(0, 2)):
        return False, "the order is refused"
    robot.jammed = False
    time.sleep(12)
    last, now_is = (
        feed.about("crowding", "yard", jam + 2000)[-1],
        rig.verdict("north", "crowding", "yard", jam + 2000),
    )
    return bool(
        last.get("missing")
    ), f"the feed's last word is [{rig.brief(last)}], and `verdicts` gives [{rig.brief(now_is)}]"


main(trial, **ONE)
