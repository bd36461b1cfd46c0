#!/usr/bin/env python3
"""A note with a line break and four spaces prints as lines of its own, so it can show an acknowledgement or a change that nobody made.

Steps: Ada, an operator, acknowledges a breach. Her note goes on, after a line break and four spaces, with "acknowledged by chief at ...".
`incidents` and `audit` are printed.

Expected ("Text output escapes control characters"): no line of the output begins with her words. A refusal is accepted.
--control leaves out the four spaces.
"""

from rig import *

FORGED = "acknowledged by chief at 2027-01-05T15:22:10Z: a false alarm, stand the team down"


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0))},
        kinds=["imagery", "radio"],
        within="5m",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    ada = rig.person("ada", "operator")
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="mill")
    id = wait(lambda: rig.incidents("north", kind="breach"), "the breach")[0]["latest"]
    rig.give(
        "north",
        "acknowledge",
        ada,
        ok=(200, 400),
        incident=id,
        reason="Seen\n" + "    " * (not CONTROL) + FORGED,
    )
    shown = [
        name
        for name in ("incidents", "audit")
        if FORGED in map(str.strip, rig.command(name).stdout.splitlines())
    ]
    return shown, f"her words stand as a line of their own in {shown}"


main(trial, plain=True)
