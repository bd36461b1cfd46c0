#!/usr/bin/env python3
"""If north's robots have no `range` or `area`, an operator of the north reads the south's places, and acknowledges its breaches.

Steps: a regional cluster. No robot has a range, which is the default. A southern robot breaks a southern site, 50 km from any northern
one. Ada, an operator of the north, asks for the verdicts, the incidents, the map and the explanation, and acknowledges the breach.

Expected: she sees nothing of that site, and her note is refused.
--control gives the robots a range.
"""

from rig import *


def trial(rig):
    for name, region, east in ("n-1", "north", 0), ("s-1", "south", 50000):
        rig.row(name, region, at(east), range=300 if CONTROL else "", kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(50000))},
        kinds=["imagery", "radio"],
        within="1m",
    )
    rig.up()
    robot = rig.fleet()["s-1"]
    ada = rig.person("ada", "operator", "north")
    rig.await_calm("south")
    t = now()
    for kind in "imagery", "radio":
        robot.record("collect", t=t, kind=kind, site="quay")
    incident = wait(lambda: rig.incidents("south", kind="breach"), "the breach")[0]
    time.sleep(3)
    asked = {
        "verdicts": {},
        "incidents": {},
        "map": {},
        "explain": {"rule": "jigsaw", "place": "quay", "at": t},
    }
    answers = {route: rig.ask("north", route, token=ada, **query) for route, query in asked.items()}
    shown = [
        route for route, (status, said) in answers.items() if status == 200 and '"quay"' in said
    ]
    taken = rig.give("north", "acknowledge", ada, ok=None, incident=incident["latest"])[0] == 200
    return (
        shown or taken,
        f"she reads the south's site in {shown}, and her note is {'taken' if taken else 'refused'}",
    )


main(trial)
