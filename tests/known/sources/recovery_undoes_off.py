#!/usr/bin/env python3
"""A source that recovers just after the robot's `off` undoes the `off`: its breach is no longer shown, and it blocks every place.

1. A camera's program crashes. Three seconds later the robot lands in a banned cell, and `nav` says `off` for an hour.
2. The camera's program is restarted, and follows the README's three steps. It has no action to add.
   With --stall it does not crash, but is silent for 34 s before the `off`, and the agent logs `recovered` by itself.
3. The agent is stopped cleanly.

Expected (P283, P290): the parked robot is a Violation in its cell, and blocks no other.
Control: the camera recovers before the `off`.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 4s}"
PARK = "{name: park, type: occupancy, places: zones.geojson, at_most: 0}"


def trial(rig):
    rig.up([PHOTOS, PARK], [row()])
    agent = rig.agent()
    nav, camera = rig.source("nav", ["position"]), rig.source("camera", ["collect"])
    beat = Every(0.25, camera.alive)
    fixes = Every(0.5, lambda: nav.record("position", **at()))
    rig.await_clear("photos")
    beat.stop()
    stalls = "--stall" in sys.argv
    if not stalls:
        camera.__exit__(Exception)
    time.sleep(34 if stalls else 3)

    def recover():
        again = camera if stalls else rig.source("camera", ["collect"])
        if not stalls:
            again.flush(5)
            again.recovered(again.crashed_after_ms, now())
        Every(0.25, again.alive)

    if CONTROL:
        recover()
        time.sleep(4)
    fixes.stop()
    nav.record("off", until=now() + 3_600_000, **at())
    Every(0.25, nav.alive)
    time.sleep(3)
    if not CONTROL:
        recover()
    time.sleep(5)
    agent.stop()
    stopped = now()
    time.sleep(14)
    rig.show()
    parked, site = (
        rig.answers(rule, stopped + 4000, stopped + 10_000) for rule in ("park", "photos")
    )
    return set(parked) != {"violation"} or set(site) != {
        "clear"
    }, f"while it is parked its cell is {brief(parked)}, and the site {brief(site)}"


main(trial)
