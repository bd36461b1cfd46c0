#!/usr/bin/env python3
"""A picture from below a ban's ceiling is Clear, since one TERRAIN_REPORT is taken for the ground up to 50 m away.

A report gives the ground's height at its own point. Its `spacing` is the pitch of the map's grid, and says nothing of how flat that is.

1. Pictures of a site are banned up to 60 m above the ground.
2. A drone flies level at 20 m/s towards a hill whose side rises one in two. It reports the ground, rightly, once a second.
3. Just before one report it takes a picture over the site, 58 m above the ground.

Expected: a Violation, or Unknown. The report that follows shows that the ground was that high.
Control: the ground is reported with each position.
"""

from autopilot import *

LOW = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 10s, heights: {to: 60m, above: ground}}"
WEST = -300


def trial(rig):
    rig.up([LOW], east=WEST)
    rig.agent("--udp", rig.spare, "--system", 1, "--camera", "1:stills")
    drone, taken = Sender(rig.spare), now() + 10**7

    def fly(ms):
        east = max(WEST, (ms - taken) * 0.02)
        if CONTROL or ms % 1000 == 0:
            drone.terrain(at(east), 442 + min(max(east, -200), 20) / 2)
        drone.fix(ms, at(east))
        if ms == taken:
            drone.picture(ms, at(east))

    drone.every(100, fly)
    rig.await_clear()
    taken = now() // 1000 * 1000 - WEST * 50 + 1900
    until(taken + 12_000)
    need(
        wait_for(lambda: "clear" in rig.answers("photos", taken + 14_000), 40, 2),
        "no Clear came after the lookback",
    )
    heights, answers = (
        [one.get("agl") for one in rig.events("collect")],
        rig.answers("photos", taken + 2000, taken + 8000),
    )
    need(heights, "the picture was not stored")
    return (
        "clear" in answers,
        f"the picture from 58 m is stored with the height {heights[0]}, and the site is then {brief(answers)}",
    )


main(trial)
