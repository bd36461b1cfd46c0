#!/usr/bin/env python3
"""On a regional cluster a route that is added again with `--region` and a new URL is not replaced. The old URL goes on getting alerts.

Steps: `alerts add pager OLD` for all regions. Then `alerts add pager NEW --region north`, which exits 0 ("Adds a route, or replaces the
one with that name"; docs/shift/alerts.md: "add the route again to narrow it"). A southern robot then breaks a southern site.

Expected: the old address, which may be a former contractor's, gets nothing more. A refusal of the second order is accepted.
--control runs the same on a cluster without regions.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(50000), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(50000))},
        kinds=["imagery", "radio"],
        within="1m",
    )
    rig.up()
    robot = rig.fleet()["s-1"]
    address = rig.pager()
    rig.order("alerts", "add", "pager", address + "/old")
    if rig.order(
        "alerts", "add", "pager", address + "/new", "--region", "north", ok=(0, 2)
    ).returncode:
        return False, "the second order was refused"
    rig.await_calm("south")
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="quay")
    wait(lambda: rig.incidents("south", kind="breach"), "the breach")
    leaked = poll(
        lambda: [
            page["summary"]
            for page in rig.pages
            if page["route"] == "old" and page["kind"] == "breach"
        ],
        10,
    )
    rig.command("alerts", "list")
    return leaked, f"after the route was replaced, its old address got {leaked}"


main(trial, plain=CONTROL)
