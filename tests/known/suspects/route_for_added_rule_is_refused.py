#!/usr/bin/env python3
"""`alerts add --rule R` calls R unknown if that rule was added later, with places in only one region.

Steps: two regions, 50 km apart. A rule is added with one cell in the south. A route is added for that rule.

Expected: the route is added. --control has the rule from the mission's start.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("s-1", "south", at(50000))
    rig.rule(
        "radio",
        "budget",
        {"town": ("north", square(0)), "port": ("south", square(50000))},
        under=100,
        within="2s",
    )
    add_rule = lambda: rig.rule(
        "crowding", "occupancy", {"quay": ("south", square(50000))}, at_most=1
    )
    if CONTROL:
        add_rule()
    rig.up()
    if not CONTROL:
        add_rule()
        sleep_until(rig.apply())
    done = rig.order(
        "alerts", "add", "pager", rig.pager() + "/all", "--rule", "crowding", ok=(0, 2)
    )
    return (
        done.returncode,
        f"`alerts add --rule crowding` exits {done.returncode}: {done.stderr.strip()[-120:]!r}",
    )


main(trial)
