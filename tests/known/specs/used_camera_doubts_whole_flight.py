#!/usr/bin/env python3
"""The first picture of a camera that has been used before puts the whole flight until then in doubt, though its totals show no loss.

MAVLink numbers a camera's pictures by its total, which only formatting the card resets (common.xml: `image_index`, `image_count`).
The agent expects 0 after each start.

1. A camera has 500 pictures from earlier days, and keeps saying so. Its drone hovers over a protected site, which is Clear.
2. The drone flies 200 m away, and takes one picture. That has the number 500, and the total becomes 501. No packet is lost.

Expected: the Clears of step 1 stay unmarked, and no incident opens.
Control: the card is new, so the picture has the number 0.
"""

from autopilot import *

OLD = 0 if CONTROL else 500


def trial(rig):
    rig.up()
    rig.agent("--udp", rig.spare, "--system", 1, "--camera", "100:stills")
    drone, leaves = Sender(rig.spare), now() + 10**7
    camera = Sender(rig.spare, component=100, link=drone.link)

    def fly(ms):
        place, taken = at(min(max(ms - leaves, 0) * 0.02, 200)), leaves + 11_000
        drone.fix(ms, place)
        if ms == taken:
            camera.captured(ms, place, OLD)
        if ms % 600 == 0:
            camera.total(ms, OLD + (ms >= taken))

    drone.every(200, fly)
    rig.await_clear()
    before = rig.answers("photos")
    need("marked" not in before, "other doubt came before the picture")
    leaves = now() // 1000 * 1000 + 2000
    until(leaves + 20_000)
    need(
        wait_for(
            lambda: rig.events("collect") and "clear" in rig.answers("photos", leaves + 14_000),
            50,
            2,
        ),
        "no Clear came after the picture",
    )
    after = rig.answers("photos", rig.starts, leaves)
    return (
        "marked" in after,
        f"the hover was {brief(before)}, and after a picture from 200 m it is {brief(after)}",
    )


main(trial)
