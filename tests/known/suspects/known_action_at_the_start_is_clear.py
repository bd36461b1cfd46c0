#!/usr/bin/env python3
"""An action that is stamped just before `starts` counts for nothing, though by the tolerance it may have happened after it.

Steps: a robot runs its agent before the mission starts, with the default `clock` tolerance of 250 ms. It takes a picture of a
forbidden site, and emits the zone's whole budget, 100 ms before `starts`.

Expected (a Clear holds for every history within the tolerance): the first windows are not Clear. `too_close` would be right.
--control stamps both 2 s before `starts`, where Clear is right.
"""

from borrow import borrow

borrow("clients")
from rig import *

RULES = [
    "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 1h}",
    "{name: radio, type: budget, places: zones.geojson, under: 100, within: 4s}",
]


def trial(rig):
    rig.up(RULES, [row(max_emit=1000)], lead=70)
    rig.agent()
    robot = rig.source("robot", ["position", "collect", "emit"])
    Every(0.5, lambda: robot.record("position", **at()))
    if not robot.flush(20) or now() > rig.starts - 4000:
        raise SetupError("the agent was not running before the start")
    stamp = rig.starts - (2000 if CONTROL else 100)
    until(stamp)
    robot.record("collect", t=stamp, kind="imagery", **at())
    robot.record("emit", t=stamp, amount=150, **at())
    until(rig.starts + 12_000)
    rig.await_clear("radio")
    rig.show()
    photos, radio = (
        rig.answers("photos", 0, rig.starts + 8000),
        rig.answers("radio", 0, rig.starts + 2000),
    )
    return (
        not CONTROL and "clear" in photos + radio,
        f"the site's first windows are {brief(photos)}, and the zone's {brief(radio)}; refusals: {rig.troubles}",
    )


main(trial)
