#!/usr/bin/env python3
"""After `cluster add-region`, `status` counts the old region's `lost` incident for the new one.

1. A north and a south, 55 km apart, with ranges of 3 km. A northern drone is blind for a moment, which opens a `lost` incident.
2. `cluster add-region south`.
3. The line for the south in `status`, and `incidents --open --region south`.

Expected: the two agree.
`--control` starts with both regions.
"""

import time

from rig import CONTROL, JIGSAW_RULE, NORTH, SOUTH, need, play, point, row, until


def steps(t):
    t.write_mission(
        [
            row("d-1", "squad-1", "north", NORTH, "imagery radio"),
            row("d-2", "squad-2", "south", SOUTH, "imagery radio", state="stored"),
        ],
        [JIGSAW_RULE],
        sites=[point("depot", NORTH), point("works", SOUTH)],
    )
    t.up(*["--regions"] * CONTROL)
    robot = t.robot("d-1", NORTH)
    t.on_time("d-1")
    robot.source.record("blind", until=int(time.time() * 1000) + 50, concerns=["collect"])
    need(lambda: t.ask("incidents", "--open", "--kind", "lost"), 40, "lost incident")
    if not CONTROL:
        t.add_region("south")

    def wrong():
        line = next(
            line
            for line in t.run("status", "--cluster", t.c).stdout.splitlines()
            if " south " in line and "open incidents" in line
        )
        return (
            "lost" in line
            and not t.ask("incidents", "--open", "--region", "south", ok=True)
            and " ".join(line.split())
        )

    if until(lambda: not wrong(), 15, pause=3):
        return False, "`status` and `incidents` agree about the south"
    return True, f'`status` says "{wrong()}", and `incidents --region south` lists none'


play(steps)
