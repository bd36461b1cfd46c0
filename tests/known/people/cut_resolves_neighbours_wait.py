#!/usr/bin/env python3
"""In a cut, one region's `resolved` closes the alert for what the other region still waits for, since both use one id.

Steps: one webhook for all regions. A northern robot that can reach a site of each region is jammed, and is paged. The regions are then
cut apart, and the robot's link returns. North's verdicts are decided. South's go on waiting for it, and its `blocked` incident stays open.

Expected (docs/shift/alerts.md: `blocked` fires "until evidence closes" it): at the receiver some alert about that robot fires.
--control leaves the robot jammed.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(5000), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "ford": ("south", point(50))},
        kinds=["imagery", "radio"],
        within="1m",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_calm("north")
    rig.give("north", "alerts-add", name="pager", url=rig.pager() + "/all", unknown_after="5s")
    robot.jammed = True
    risks = lambda state: {
        page["id"] for page in rig.pages if page["kind"] == "blocked" and page["state"] == state
    }
    wait(lambda: risks("firing"), "the page")
    time.sleep(6)
    rig.cut("north")
    robot.jammed = CONTROL
    time.sleep(25)
    waiting = [
        one["id"]
        for one in json.loads(
            rig.ask("south", "incidents", kind="blocked", open="true", region="south")[1]
        )["incidents"]
    ]
    firing = sorted(risks("firing") - risks("resolved"))
    return (
        waiting and not firing,
        f"south's open incidents are {waiting}; the receiver was told of {sorted(risks('firing'))}, and {firing} still fire",
    )


main(trial)
