#!/usr/bin/env python3
"""An `off` is never sent if another of the robot's programs has closed just before it.

1. A robot has two Python sources: `nav`, and a `camera` that records first.
2. It lands in a cell that allows nobody. The camera's program closes cleanly, and `nav` then records `off` with `until`.
3. The agent stays up and in range for 40 s, and is then stopped cleanly.

Expected: a source that records first holds up the others for only 3 s, and any other for 30 s. So the
`off` is stored, the robot counts in its cell, and it blocks no site.
Control: the camera closes just after the `off`.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
BAN = "{name: ban, type: occupancy, places: cells.geojson, at_most: 0}"


def trial(rig):
    rig.up([PHOTOS, BAN], [row(east=95)])
    agent = rig.agent()
    nav, camera = (
        rig.source("nav", ["position"]),
        rig.source("camera", ["collect"], records_first=True),
    )
    beat = Every(0.5, lambda: (nav.record("position", **at(80)), time.sleep(0.01), camera.alive()))
    rig.await_clear("photos")
    beat.stop()

    if not CONTROL:
        camera.close()
    time.sleep(1)
    parked = now()
    nav.record("off", until=parked + 3_600_000, **at(115))
    if not nav.flush(10):
        raise SetupError("the off was not answered")
    nav.close()
    if CONTROL:
        camera.idle(0.3)
        camera.close()
    time.sleep(40)
    agent.stop()
    time.sleep(3)
    rig.show()
    stored = len(rig.actions("off"))
    cell, site = (rig.answers(rule, parked + 4000, parked + 38_000) for rule in ("ban", "photos"))
    return (
        not stored or set(cell) != {"violation"} or set(site) != {"clear"},
        f"after 40 s in range and a clean stop, {stored} off is stored; the cell is {brief(cell)}, and the site {brief(site)}",
    )


main(trial)
