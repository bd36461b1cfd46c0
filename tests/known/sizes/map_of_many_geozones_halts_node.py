#!/usr/bin/env python3
"""Opening a few consoles makes a node run out of memory, if the mission has a country's geozones.

1. A rule keeps drones out of 5,000 circles, each a Point with a `radius`. The file has under 1 MB.
2. One console, and then 3, 6, 12 and 24 at once, ask n1 for `/v1/map` with the read token.

Expected: each gets the map or a 503, and the node stays up. With --control there are 50 circles.
"""

from bulk import *


def trial(rig):
    rig.row("d-1", at(-5000), range=100)
    count = 50 if CONTROL else int(os.environ.get("ZONES", 5000))
    circles = {
        f"zone-{i}": (point(i % 70 * 3000, i // 70 * 3000), {"radius": 1000}) for i in range(count)
    }
    rig.rule("no-fly", "occupancy", circles, at_most=0)
    rig.up()
    return more_and_more_maps(rig)


main(trial, window=10_000)
