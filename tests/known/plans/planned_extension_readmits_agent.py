#!/usr/bin/env python3
"""A plan that only extends a permit gives it back to an agent that was taken off it meanwhile. Its trespass reads Clear.

Steps: a permit names two robots. Plan a later `to` for it. Then take off it the robot that stands in the closed cell.

Expected (mission-changes.md: "A plan sets only the fields that you changed"): a Violation after the plan's time too, or a refusal.
--control plans a new shape for the cell instead.
"""

from rig import *


def trial(rig):
    rig.row("a", "north", at(0))
    rig.row("b", "north", at(2000))
    rig.rule("closed", "occupancy", {"yard": ("north", square(0))}, at_most=0)
    after = lambda hours: iso(rig.starts + hours * 3600_000).replace(".000", "")
    rig.permits = [("job", "closed", "yard", "a b", after(0), after(4))]
    rig.up()
    rig.fleet()
    work, later = Export(rig), Export(rig)
    if CONTROL:
        work.places("closed", lambda all: all[0].update(geometry=square(0, half=60)))
    else:
        work.replace("permits.csv", after(4), after(5))
    work.apply(begins := edge(rig, 36))
    if (done := later.replace("permits.csv", ",a b,", ",b,").apply_before(begins)).returncode:
        return False, "the second order was refused"
    if rig.time_in(done) > begins - 4000:
        raise SetupFailed("the order came too late")
    before, then = (
        decided(rig, "north", "closed", "yard", begins + offset) for offset in (-1000, 4000)
    )
    rig.command("permit", "list")
    return (
        then == "clear",
        f"with the robot inside, the cell is {before} before the plan's time and {then} after it",
    )


main(trial, regions=("north",))
