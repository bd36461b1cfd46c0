#!/usr/bin/env python3
"""A rule is planned to tighten for an hour. A region that gets its first place of it meanwhile never tightens, and a trespass there is Clear.

Steps: only north has a cell of a rule with `at_most: 7`. Plan 0, and 7 again an hour later. Then add a cell in south. A robot stands in each.

Expected (P87, P234; regions.md: "An order that would leave another region with other terms is refused"): a refusal, or two Violations.
--control leaves out the second plan.
"""

from rig import *


def trial(rig):
    rig.row("n", "north", at(0))
    rig.row("s", "south", at(20000))
    rig.rule(
        "crowding",
        "occupancy",
        {"a": ("north", square(150)), "b": ("south", square(20150))},
        at_most=3,
    )
    rig.rule("night", "occupancy", {"north-yard": ("north", square(0))}, at_most=7)
    rig.up()
    rig.fleet()
    work, later = Export(rig), Export(rig)
    work.replace("mission.yaml", "at_most: 7", "at_most: 0").apply(begins := edge(rig, 55))
    if not CONTROL:
        work.replace("mission.yaml", "at_most: 0", "at_most: 7").apply(begins + 3600_000)
    if (
        done := later.add("night", "south-yard", "south", square(20000)).apply_before(begins)
    ).returncode:
        return False, "the cell was refused"
    if rig.time_in(done) >= begins:
        raise SetupFailed("the order came too late")
    north, south = (
        decided(rig, "north", "night", place, begins + 2000)
        for place in ("north-yard", "south-yard")
    )
    return (
        south == "clear",
        f"with a robot in each, north-yard is {north} and south-yard is {south}",
    )


main(trial)
