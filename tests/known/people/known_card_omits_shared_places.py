#!/usr/bin/env python3
"""A region's card on the console's board reads "All clear" and "Broken 0" while `status --region` says Violation.

Steps: south owns a site that a northern robot can reach, so it is in north's scope too. A southern robot breaks it.
The card is north's row in `/v1/overview`. It is compared with `/v1/overview?region=north`, which `status --region north` prints.

Expected: the card does not say All clear while the region's own status does not.
--control breaks nothing.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(300), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(-250)), "ford": ("south", point(250))},
        kinds=["imagery", "radio"],
        within="5m",
    )
    rig.up()
    robot = rig.fleet()["s-1"]
    rig.await_calm("north")
    if not CONTROL:
        for kind in "imagery", "radio":
            robot.record("collect", kind=kind, site="ford")
        wait(
            lambda: rig.document("north", "overview", region="north")["answer"] == "violation",
            "the Violation",
        )
    card = lambda: next(
        row for row in rig.document("north", "overview")["regions"] if row["region"] == "north"
    )
    calm = poll(lambda: card()["all_clear"], 5)
    truth = rig.document("north", "overview", region="north")["answer"]
    broken = sum(rule["violation"] for rule in card()["rules"])
    return (
        calm and truth == "violation",
        f"north's status is {truth}; its card has all_clear {calm} and Broken {broken}",
    )


main(trial)
