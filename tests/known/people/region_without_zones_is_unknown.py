#!/usr/bin/env python3
"""`status --region north` calls the mission UNKNOWN since its start, for good, if some rule has no place in the north.

Steps: one rule has sites in both regions, and another has a zone in the south alone. Every verdict is Clear.

Expected (docs/reference/commands.md: `answer` is "the mission's roll-up since the start"): it is clear, as
`verdicts --rollup mission --region north` and the status of the whole mission are.
--control gives the north a zone too.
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
        within="4s",
    )
    rig.rule(
        "radio",
        "budget",
        {"dock": ("south", square(50000))} | ({"yard": ("north", square(0))} if CONTROL else {}),
        under=1000,
        within="4s",
    )
    rig.up()
    rig.fleet()
    wait(
        lambda: rig.document("north", "status")["answer"] == "clear",
        "the whole mission to be clear",
    )
    poll(lambda: rig.document("north", "status", region="north")["answer"] == "clear", 10)
    status = rig.document("north", "status", region="north")
    rig.command("status", "--region", "north")
    return (
        status["answer"] != "clear",
        f"the whole mission is clear; north's is {status['answer']}, by {[(r['rule'], r['answer'], r['unknown']) for r in status['rules']]}",
    )


main(trial, plain=True)
