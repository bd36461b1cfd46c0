#!/usr/bin/env python3
"""`agent resume --squad` exits 0 and leaves a member stood down, if that one came from another region's squad. A full cell then reads Clear.

1. Two regions, 50 km apart. Each has one robot at work and one stored, both in a cell that may hold one.
2. South's stored robot is moved into the squad of north's. No link or node fails.
3. `agent resume --squad survey`.

Expected (any node takes any order, and passes it on): both members are resumed, so both cells are Violations. It is also right
if the command fails. --control resumes the two by name.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("n-2", "north", at(10), squad="survey", state="stored")
    rig.row("s-1", "south", at(50000))
    rig.row("s-2", "south", at(50010), state="stored")
    cells = {"yard": ("north", square(0)), "quay": ("south", square(50000))}
    rig.rule("crowding", "occupancy", cells, at_most=1)
    rig.up()
    rig.fleet()
    rig.roster["s-2"]["squad"] = "survey"
    sleep_until(rig.apply() + 2000)
    done = rig.order(
        "agent",
        "resume",
        *(["n-2", "s-2"] if CONTROL else ["--squad", "survey"]),
        ok=(0,) if CONTROL else None,
    )
    if done.returncode:
        return False, "the command fails"
    later = now() + 10_000
    answers = {cell: settled(rig, "crowding", cell, later)["answer"] for cell in cells}
    return (
        "clear" in answers.values(),
        f"the order exits 0; with two robots in each cell, they read {answers}",
    )


main(trial)
