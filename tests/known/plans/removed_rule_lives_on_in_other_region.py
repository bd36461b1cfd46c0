#!/usr/bin/env python3
"""With regions, a plan brings a removed rule back, and a planned removal of a rule misses a region. Both give Violations of a rule that is gone.

Steps: only north has places of two rules. Plan a cell of `first` in south, and the removal of `second`.
Then remove `first`, and add a cell of `second` in south. A robot stands in south's cells.

Expected (P87, P234; mission-changes.md: a planned place "is dropped if the rule is"): neither has a verdict after the plan's time, or a refusal.
--control does the same on a plain cluster.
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
    for rule in "first", "second":
        rig.rule(rule, "occupancy", {"north-yard": ("north", square(0))}, at_most=0)
    rig.up()
    rig.fleet()

    def files(grows, goes):
        terms = (
            f"  - name: {goes}\n    type: occupancy\n    places: {goes}.geojson\n    at_most: 0\n"
        )
        return (
            Export(rig)
            .add(grows, "south-yard", "south", square(20000))
            .replace("mission.yaml", terms, "")
        )

    later = files("second", "first")
    files("first", "second").apply(begins := edge(rig, 40))
    if (done := later.apply_before(begins)).returncode:
        return False, "the second order was refused"
    if rig.time_in(done) >= begins:
        raise SetupFailed("the order came too late")
    decided(rig, "south", "crowding", "b", begins + 6000)
    rig.show(
        left := [
            v
            for v in rig.verdicts("south", from_=begins + 2000, to=begins + 2001)
            if v["rule"] in ("first", "second")
        ]
    )
    return left, f"{len(left)} of 2 removed rules still give verdicts"


main(trial, regions=("south",) if CONTROL else ("north", "south"))
