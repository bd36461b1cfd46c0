#!/usr/bin/env python3
"""A jammed robot is given a tag that brings it under a rule on `spray`. None of its sources reports that action, and yet the jam reads Clear.

1. A budget of `spray` applies to the tag `sprayer`. d-1 is in the zone with no such tag, and reports only its position.
2. Its link is cut, and `mission apply` gives it the tag. The link comes back 25 s later.

Expected: the zone is not Clear from the change on, as is so when the robot hears of it at once. --control leaves out the jam.
"""

from borrow import borrow

borrow("clients")
from rig import *

SPRAY = "{name: spray, type: budget, of: spray, sum: events, agents: [sprayer], places: zones.geojson, under: 1, within: 2s}"


def trial(rig):
    roster = lambda tag: [
        row(kinds="") + "," + tag,
        row("d-2", kinds="", east=90_000, speed=1) + ",sprayer",
    ]
    rig.up([SPRAY], roster("survey"), head=HEAD + ",tags")
    port = free_port(1, skip=40)
    start_relay = lambda: rig.start([JIGSAW, "relay", "--cluster", rig.cluster, "--listen", port])
    relay = start_relay()
    rig.agent("--via", f"127.0.0.1:{port}")
    robot = rig.source("nav", ["position"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("spray")
    deadline = now() + 60_000
    while len(rig.evidence()) < 6 and now() < deadline:
        time.sleep(1)
    if not CONTROL:
        relay.kill()
    changed = ms_of(
        rig.apply([SPRAY], roster("survey sprayer"), head=HEAD + ",tags")
        .split(" from ")[1]
        .split()[0]
        .rstrip(",.:;")
    )
    until(changed + 20_000)
    if not CONTROL:
        start_relay()
    until(changed + 45_000)
    rig.show()
    during, later = (
        rig.answers("spray", changed + 4000, changed + 18_000),
        rig.answers("spray", changed + 38_000, changed + 42_000),
    )
    return (
        "clear" in during,
        f"the 14 s after the change read {brief(during)}, and later windows {brief(later)}",
    )


main(trial)
