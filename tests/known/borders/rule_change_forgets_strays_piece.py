#!/usr/bin/env python3
"""A change of a rule's terms drops what another region's stray collected within the lookback. A broken site turns Clear.

Steps: a robot of north flies out of its range to south's site, collects both kinds there, and flies home. The site is a Violation, as it
should be. `mission apply` then makes the rule's `within` longer, from one hour to two. Both regions have sites of that rule, and nothing fails.

Expected: earlier collects count for the changed rule, so the site stays a Violation.
--control gives the robot a range that holds the site, so that it is no stray.
"""

from rig import *


def trial(rig):
    rig.row(
        "n-1", "north", at(0), range=2500 if CONTROL else 200, max_speed=300, kinds="imagery radio"
    )
    rig.row("s-1", "south", at(2000), kinds="imagery radio")
    sites = {"mill": ("north", point(-150, 150)), "site": ("south", point(2100))}
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="1h")
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_clear("south", "jigsaw", "site")
    robot.fly(at(2090))
    with robot.lock:
        t = now()
        robot.record("collect", kind="imagery")
        robot.record("collect", kind="radio")
    rig.say("n-1 collects both kinds, 10 m from the site")
    robot.fly(at(0))
    wait(
        lambda: rig.verdict("south", "jigsaw", "site", now() - 4000).get("answer") == "violation",
        "the Violation",
    )
    rig.rules["jigsaw"]["within"] = "2h"
    applies = rig.apply()
    sleep_until(applies + 4000)
    after = lambda: rig.verdict("south", "jigsaw", "site", applies + 2000)
    poll(lambda: after().get("answer") == "violation" or after().get("contradicted"), 25)
    rig.show(rig.verdicts("south", "jigsaw", "site"))
    last = after()
    is_wrong = last.get("answer") == "clear"
    return (
        is_wrong,
        f"{(applies + 2000 - t) // 1000} s after both kinds were collected, with a lookback of 2 h, the site reads: {rig.brief(last)}",
    )


main(trial)
