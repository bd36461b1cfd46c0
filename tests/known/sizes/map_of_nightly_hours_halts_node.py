#!/usr/bin/env python3
"""Opening the console makes a node run out of memory, if a rule has a year's table of hours.

1. A rule for 20,000 sites, ten times the usual number, applies from dusk to dawn.
   As the manual advises for daylight, that is restated as `during`: 365 periods, 27 KB.
2. One console, and then 3, 6, 12 and 24 at once, ask n1 for `/v1/map` with the read token.

Expected: each gets the map or a 503, and the node stays up. With --control the rule has one daily period.
"""

from bulk import *

DAY = 86_400_000


def trial(rig):
    rig.row("d-1", at(-5000), range=100, kinds="imagery radio")
    nights = [
        {"from": iso(rig.starts + i * DAY + i * 60_000), "to": iso(rig.starts + i * DAY + DAY // 2)}
        for i in range(365)
    ]
    hours = [{"from": "18:00", "to": "06:00", "zone": "UTC"}] if CONTROL else nights
    sites = {
        f"site-{i}": point(i % 45 * 45, i // 45 * 45)
        for i in range(int(os.environ.get("SITES", 20_000)))
    }
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="1h", during=hours)
    rig.up()
    return more_and_more_maps(rig)


main(trial, window=10_000)
