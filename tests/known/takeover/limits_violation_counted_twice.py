#!/usr/bin/env python3
"""A guest's `limits` Violation is counted twice, once it contradicts a neighbour's Clear.

1. South's border robot is stood down, and south is backed up and cut off. The robot emits at north's zone.
2. South is restored, and the robot sends that event again.

Expected: `status` counts that window once, as `verdicts` lists it. --control leaves out the cut and the restore.
"""

import json
import time

from rig import CONTROL, play, until

SOUTH = "n4", "n5", "n6"


def restore_south(t):
    t.robots["south-b"].kill()
    t.kill(*SOUTH)
    t.wipe(*SOUTH)
    for node in SOUTH:
        t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
    t.start(*SOUTH)
    t.heal()
    t.await_ready(*SOUTH)
    resume = "cluster", "resume", "--region", "south"
    until(lambda: t.order(*resume, ok=False).returncode == 0, 60, "the resume", 2)
    t.start_robots("south-b")


def steps(t):
    t.write_mission(["north", "south"], border=True)
    t.create("north", "south")
    t.order("agent", "stand-down", "south-b", "--unheard")
    t.order("cluster", "backup", t.dir / "monday", "--region", "south")
    time.sleep(3)
    if not CONTROL:
        t.cut("south")
    time.sleep(3)
    t.robots["south-b"].send(type="emit", amount=150)
    time.sleep(5)
    if not CONTROL:
        restore_south(t)
    time.sleep(10)
    records = until(lambda: t.lines("verdicts", "--place", "south-b"), 30, "its Violation")
    rules = json.loads(t.ask("status", "--json", ok=False).stdout)["rules"]
    counted = sum(rule["violation"] for rule in rules if rule["rule"] == "limits")
    return counted > len(records), f"status counts {counted} for the records {records}"


play(steps)
