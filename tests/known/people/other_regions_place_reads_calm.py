#!/usr/bin/env python3
"""A confined person who asks for the incidents of another region's place is told that there are none, while a breach is open there.

Steps: Ada is an operator of the north. A southern site is broken. She runs `incidents --place quay`, `incidents --agent s-1` and
`incidents ID` with the id from an alert.

Expected ("gets 403 or exit 2 outside their regions"): exit 2, as `verdicts --place quay` gives. Not "No such incident is on record".
--control asks by `verdicts`, `evidence` and the export.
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
        within="5m",
    )
    rig.up()
    robot = rig.fleet()["s-1"]
    rig.person("ada", "operator", "north")
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="quay")
    id = wait(lambda: rig.incidents("south", kind="breach"), "the breach")[0]["id"]
    asked = [("incidents", "--place", "quay"), ("incidents", "--agent", "s-1"), ("incidents", id)]
    if CONTROL:
        asked = [
            ("verdicts", "--place", "quay"),
            ("evidence", "--agent", "s-1"),
            ("incidents", id, "--export", "geojson"),
        ]
    answers = [rig.command(*words, "--token-file", rig.folder / "ada.token") for words in asked]
    calm = [done.stdout.strip() for done in answers if done.returncode == 0]
    return calm, f"{len(calm)} of 3 commands exit 0: {sorted(set(calm))}"


main(trial, plain=True)
