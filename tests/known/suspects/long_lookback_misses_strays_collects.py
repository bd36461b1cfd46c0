#!/usr/bin/env python3
"""Under a lookback of over 31 days, a site that is added never sees what another region's stray has just collected there.

Steps: two regions, and a rule with `within: 60d`. A robot of north flies out of its range onto south's ground, and collects both
kinds where there is no site yet. South then adds a site there. No link or node fails.

Expected (earlier collects count for an added place): the new site is a Violation, or at least not Clear.
--control has `within: 20d`.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(0), range=200, max_speed=200, kinds="imagery radio")
    rig.row("s-1", "south", at(2000), kinds="imagery radio")
    sites = {"mill": ("north", point(-150)), "quay": ("south", point(2250))}
    rig.rule(
        "jigsaw",
        "collection",
        sites,
        kinds=["imagery", "radio"],
        within="20d" if CONTROL else "60d",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_clear("south", "jigsaw", "quay")
    robot.fly(at(1900))
    with robot.lock:
        for kind in "imagery", "radio":
            robot.record("collect", kind=kind)
    robot.fly(at(0))
    sites["barn"] = "south", point(1900)
    added = rig.apply()
    poll(
        lambda: rig.verdict("south", "jigsaw", "barn", added + 4000).get("answer") == "violation",
        30,
    )
    rig.show(rig.verdicts("south", "jigsaw", "barn"))
    last = rig.verdict("south", "jigsaw", "barn", added + 4000)
    return last.get("answer") == "clear" and not last.get(
        "contradicted"
    ), f"the new site, where both kinds were collected a minute ago, reads: {rig.brief(last)}"


main(trial)
