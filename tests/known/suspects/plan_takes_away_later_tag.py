#!/usr/bin/env python3
"""A planned change of a robot's speed undoes a later change of its tags, and a broken rule then reads Clear.

1. Plan a new `max_speed` for d-2, with `mission apply --from T`.
2. From a fresh export, give d-2 the tag `drone`. The order succeeds. Two drones are now in a yard that may hold one: a Violation.
3. T passes. Nobody has moved.

Expected: the plan changes only the speed, and the Violation goes on. A refusal of step 2 would do too.
--control changes the speed at once.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0), tags="drone")
    rig.row("d-2", "north", at(10), tags="survey")
    rig.rule("one-drone", "occupancy", {"yard": (None, square(0))}, at_most=1, agents=["drone"])
    rig.up()
    rig.fleet()
    faster = edit_row(export(rig, "first"), "d-2", max_speed=25)
    planned = (now() + 44_000) // rig.window * rig.window
    rig.order("mission", "apply", faster, *([] if CONTROL else ["--from", planned]))
    tagged = rig.order(
        "mission", "apply", edit_row(export(rig, "second"), "d-2", tags="survey drone"), ok=(0, 2)
    )
    if tagged.returncode:
        return False, "the second order was refused"
    if (
        rig.time_in(tagged) > planned - 6000
        or settled(rig, "one-drone", "yard", planned - 4000)["answer"] != "violation"
    ):
        raise SetupFailed("there was no Violation before the plan's time")
    after = settled(rig, "one-drone", "yard", planned + 6000)
    rig.show(rig.verdicts("north", "one-drone"))
    row = next(
        line
        for line in (export(rig, "third") / "roster.csv").read_text().splitlines()
        if line.startswith("d-2")
    )
    return (
        after["answer"] != "violation",
        f"with both robots still in the yard it reads {after['answer']}; d-2 still has its tag: {'drone' in row}",
    )


main(trial, **ONE)
