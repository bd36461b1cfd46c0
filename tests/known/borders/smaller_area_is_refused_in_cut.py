#!/usr/bin/env python3
"""A region that is cut off cannot make a border robot's `area` smaller.

Steps: a robot of north has an area that holds a cell of south. North is cut off. Its operator draws the area smaller, wholly inside the
old one, and gives `mission apply --region north`.

Expected ("tighter limits" need only the home): the order is carried out.
--control lowers the robot's `max_speed` instead.
"""

from rig import *


def trial(rig):
    rig.areas = {"field": ("", square(0, half=400))}
    rig.row("n-1", "north", at(-100), range="", area="field")
    rig.row("s-1", "south", at(600))
    rig.rule("crowding", "occupancy", {"cell": ("south", square(300))}, at_most=1)
    rig.up()
    rig.fleet()
    rig.await_clear("south", "crowding", "cell")
    rig.cut("north")
    if CONTROL:
        rig.roster["n-1"]["max_speed"] = 10
    else:
        rig.areas["field"] = "", square(0, half=200)
    applies = rig.apply("--region", "north", ok=(0, 4))
    return applies is None, "in the cut, the tighter limit was " + (
        "refused with exit 4" if applies is None else "carried out"
    )


main(trial)
