#!/usr/bin/env python3
"""A permit reaches back if the same change renames its site, and a standing Violation ends.

1. A robot collects both kinds at a site. With `within: 1h` that is a Violation for the next hour.
2. One `mission apply` renames the site, and states a permit for that robot from the mission's start.

Expected (docs/reference/rules.md: "a permit begins no earlier than its order"; earlier collects count for an added
place): the site is still broken under its new name, or the order is refused. --control states the same permit, and keeps the name.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0), kinds="imagery radio")
    rig.rule(
        "jigsaw", "collection", {"mill": (None, point(0))}, kinds=["imagery", "radio"], within="1h"
    )
    rig.up()
    robot = rig.fleet()["d-1"]
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind)
    if settled(rig, "jigsaw", "mill", now() + 2000)["answer"] != "violation":
        raise SetupFailed("there was no Violation")
    name = "mill" if CONTROL else "old-mill"
    rig.rules["jigsaw"]["places"] = {name: (None, point(0))}
    rig.top["permits"] = "permits.csv"
    mission = rig.write()
    (mission.parent / "permits.csv").write_text(
        f"permit,rule,place,agents,from,to\njob,jigsaw,{name},d-1,{iso(rig.starts)},{iso(rig.starts + 7_200_000)}\n"
    )
    done = rig.order("mission", "apply", mission, "--overwrite", ok=(0, 2))
    if done.returncode:
        return False, "the order was refused"
    after = settled(rig, "jigsaw", name, rig.time_in(done) + 4000)
    rig.show(rig.verdicts("north", "jigsaw"))
    return (
        after["answer"] != "violation",
        f"seconds after both kinds were collected with no permit, the site reads {after['answer']}",
    )


main(trial, **ONE)
