#!/usr/bin/env python3
"""A rule that is added over two regions' sites counts earlier collects for a site that they did not name. That is a false Violation.

Steps: north's site and south's lie 60 m apart. Between them, a robot of north collects imagery and radio, both with `site` naming south's.
`mission apply` then adds a second collection rule over the same two sites. Nothing fails.

Expected (docs/shift/mission-changes.md: an earlier collect counts if it "names no other site that is still there"):
the new rule is broken at south's site, and Clear at north's.
--control homes both sites in north.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio plans")
    rig.row("s-1", "south", at(500), kinds="imagery radio plans")
    sites = {"mill": ("north", point(-30)), "quay": ("north" if CONTROL else "south", point(30))}
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio", "plans"], within="1h")
    rig.up()
    rig.relays.delay = 0.025
    robot = rig.fleet()["n-1"]
    robot.record("collect", kind="imagery", site="quay")
    robot.record("collect", kind="radio", site="quay")
    rig.say("n-1 collects imagery and radio, both of quay")
    rig.await_clear("north", "jigsaw", "mill")
    rig.rule("pair", "collection", sites, kinds=["imagery", "radio"], within="1h")
    applies = rig.apply()
    sleep_until(applies + 4000)
    answer = lambda place: rig.verdict("north", "pair", place, applies + 1000)
    wait(lambda: answer("quay").get("answer") == "violation", "the Violation at quay")
    poll(lambda: answer("mill").get("answer") != "unknown", 20)
    rig.show(rig.verdicts("north", "pair"))
    return answer("mill")[
        "answer"
    ] == "violation", f"at the site that no collect named: {rig.brief(answer('mill'))}"


main(trial)
