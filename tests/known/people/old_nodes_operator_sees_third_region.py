#!/usr/bin/env python3
"""After `add-region`, an operator of the region that the old nodes are named after reads and acknowledges every breach that they decide.

Steps: a cluster of north, east and south, which share no place. `cluster add-region south`, so the old nodes are called north and still
serve the east. An eastern robot breaks an eastern site, and the breach ends. Ada, an operator of the north alone, lists the incidents,
and acknowledges what she finds. The east then reads all clear, though nobody there has seen the breach.

Expected: she is not shown it, and gets 403, as before the order.
--control leaves out `add-region`.
"""

from rig import *


def trial(rig):
    for name, region, east in ("n-1", "north", 0), ("e-1", "east", 10000), ("s-1", "south", 90000):
        rig.row(name, region, at(east), kinds="imagery radio")
    places = {
        "mill": ("north", point(0)),
        "barn": ("east", point(10000)),
        "quay": ("south", point(90000)),
    }
    rig.rule("jigsaw", "collection", places, kinds=["imagery", "radio"], within="4s")
    rig.up()
    robot = Agent(rig, "e-1").go_live()
    ada = rig.person("ada", "operator", "north")
    if not CONTROL:
        rig.add_region("south")
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="barn")
    incident = wait(
        lambda: rig.incidents("north", kind="breach", open="false"), "the breach to end", 60
    )[0]
    shown = "e-1" in rig.ask("north", "incidents", token=ada, kind="breach")[1]
    taken = rig.give("north", "acknowledge", ada, ok=None, incident=incident["latest"])[0] == 200
    left = len(rig.incidents("north", kind="breach", pending="true"))
    return (
        shown or taken,
        f"she is shown the east's breach: {shown}; her note is {'taken' if taken else 'refused'}; {left} still unseen",
    )


main(trial, regions=("north", "east", "south"), plain=True)
