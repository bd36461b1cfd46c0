#!/usr/bin/env python3
"""A rule's roll-up says Clear while a cut-off region shows a Violation of that rule.

1. Two regions, 50 km apart. A rule is added, with one cell in the south.
2. North is cut off. It adds a cell of its own to that rule, and two of its robots are in it. North shows the Violation.
3. A node of the south is asked for the whole mission's roll-up of that rule.

Expected: `unavailable`, as for any other rule, and never Clear. A refusal of step 2 is right too.
--control has the rule from the mission's start.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("n-2", "north", at(10))
    rig.row("s-1", "south", at(50000))
    rig.rule(
        "radio",
        "budget",
        {"town": ("north", square(0)), "port": ("south", square(50000))},
        under=100,
        within="2s",
    )
    cells = {"quay": ("south", square(50000))}
    if CONTROL:
        rig.rule("crowding", "occupancy", cells, at_most=1)
    rig.up()
    rig.fleet()
    if not CONTROL:
        rig.rule("crowding", "occupancy", cells, at_most=1)
        sleep_until(rig.apply())
    rig.await_clear("south", "crowding", "quay")
    rig.verdicts("south", rollup="rule")
    rig.cut("north")
    cells["yard"] = "north", square(0)
    if not (added := rig.apply("--region", "north", ok=(0, 2, 4))):
        return False, "north's order is refused in the cut"
    wait(
        lambda: (
            rig.verdict("north", "crowding", "yard", added + 2000, region="north").get("answer")
            == "violation"
        ),
        "north's Violation",
    )
    sleep_until(added + 8000)
    end = rig.ask(
        "south", "verdicts", rule="crowding", rollup="rule", from_=added + 2000, to=added + 4000
    )[1].splitlines()[-1]
    answer = rig.verdict("south", "crowding", None, added + 2000, rollup="rule")
    return (
        answer.get("answer") == "clear",
        f"north shows a Violation, and south's roll-up of that rule and window is: {rig.brief(answer)} {end}",
    )


main(trial)
