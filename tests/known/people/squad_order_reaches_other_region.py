#!/usr/bin/env python3
"""An operator of the north stands down a southern robot, by naming a squad that has a northern one too. The south's site turns Clear.

Steps: a regional cluster. One squad has a southern robot, far in the south, and a northern one. Ada, an operator who is confined to
the north, gives `POST /v1/admin/agent-stand-down` with that `squad` and `unheard`, as the console's page of the squad does.

Expected: 403, as she gets for the southern robot by name; or only her own robot is stood down.
--control runs the same on a cluster without regions.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(50000), squad="survey", kinds="imagery radio")
    rig.row("n-2", "north", at(100), squad="survey", kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(50000))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robots = {name: Agent(rig, name) for name in rig.roster}
    robots["n-2"].home = "south"
    for robot in robots.values():
        robot.go_live()
    ada = rig.person("ada", "operator", "north")
    rig.await_calm("south")
    robots["s-1"].jammed = True
    time.sleep(6)
    by_name = rig.give("north", "agent-stand-down", ada, ok=None, agent="s-1", unheard=True)[0]
    by_squad = rig.give("north", "agent-stand-down", ada, ok=None, squad="survey", unheard=True)[0]
    time.sleep(15)
    done = "agent s-1: stood down" in rig.ask("south", "audit")[1]
    site = rig.verdict("south", "jigsaw", "quay", now() - 4000)
    return (
        done,
        f"by name {by_name}, by squad {by_squad}; the jammed southern robot is stood down: {done}; its site is [{rig.brief(site)}]",
    )


main(trial, plain=CONTROL)
