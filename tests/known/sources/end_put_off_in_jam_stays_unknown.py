#!/usr/bin/env python3
"""If the mission's end is put off while a robot is jammed, its agent drops its `recovered` and its repeated fixes for good.

1. A robot behind a relay hears that the mission ends soon. The relay dies, and the operator puts the end off by an hour.
2. After the old end the robot idles with `alive`, and its camera's program crashes and recovers as the README says.
3. The relay returns, and the agent delivers everything.

Expected (P273: a relay's outage loses nothing; P287, P290): the site and the nearby cell become Clear for that time.
Control: the robot hears of the later end before the relay dies.
"""

from rig import *

RULES = [
    "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}",
    "{name: empty, type: occupancy, places: cells.geojson, at_most: 0}",
]


def trial(rig):
    rig.up(RULES, [row()])
    address = f"127.0.0.1:{free_port(1, skip=40)}"
    relay = [JIGSAW, "relay", "--cluster", rig.cluster, "--listen", address]
    mast = rig.start(relay)
    rig.agent("--via", address)
    nav, camera = rig.source("nav", ["position"]), rig.source("camera", ["collect"])
    nav.record("position", **at())
    Every(0.25, nav.alive)
    beat = Every(0.25, camera.alive)
    rig.await_clear("empty")
    ends = now() // WINDOW * WINDOW + 36_000
    rig.apply(RULES, [row()], more=f"ends: {ends}\n")
    time.sleep(5)
    if not CONTROL:
        mast.kill()
    rig.apply(RULES, [row()], more=f"ends: {ends + 3_600_000}\n")
    until(ends - 1000)
    mast.kill()
    until(ends + 4000)
    beat.stop()
    camera.__exit__(Exception)
    time.sleep(4)
    camera = rig.source("camera", ["collect"])
    camera.flush(5)
    camera.recovered(camera.crashed_after_ms, now())
    Every(0.25, camera.alive)
    until(ends + 16_000)
    rig.start(relay)
    rig.await_clear("empty")
    time.sleep(4)
    rig.show()
    site, cell = (rig.answers(rule, ends, ends + 16_000) for rule in ("photos", "empty"))
    return set(site + cell) != {
        "clear"
    }, f"after the old end the site is {brief(site)}, and the cell {brief(cell)}"


main(trial)
