#!/usr/bin/env python3
"""A planned limit for a rule misses a place that gave up its own limit meanwhile. A trespass there reads Clear.

Steps: a rule has `at_most: 8`, and one cell has its own 3. Plan 0 for the rule. Then delete the cell's own limit. A robot stands in it.

Expected (mission-changes.md: a place "follows its rule's limit", as one that is added meanwhile does): a Violation, or a refusal.
--control deletes the cell's limit before the plan is made.
"""

from rig import *


def trial(rig):
    rig.row("a", "north", at(0))
    rig.rule(
        "crowding",
        "occupancy",
        {"yard": ("north", square(0), {"at_most": 3}), "quay": ("north", square(200))},
        at_most=8,
    )
    rig.up()
    rig.fleet()
    deletion = Export(rig).replace("crowding.geojson", '"at_most":3,', "")
    if CONTROL:
        done = deletion.apply()
    Export(rig).replace("mission.yaml", "at_most: 8", "at_most: 0").apply(begins := edge(rig, 36))
    if not CONTROL and (done := deletion.apply_before(begins)).returncode:
        return False, "the second order was refused"
    if rig.time_in(done) >= begins:
        raise SetupFailed("the order came too late")
    answer = decided(rig, "north", "crowding", "yard", begins + 2000)
    return (
        answer == "clear",
        f"under a rule that allows nobody, the cell with the robot is {answer}",
    )


main(trial, regions=("north",))
