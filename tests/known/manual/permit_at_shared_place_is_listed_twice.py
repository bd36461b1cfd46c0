#!/usr/bin/env python3
"""On a regional cluster `permit list` gives a permit at a shared place twice.

1. A north and a south with nodes of their own. The south's robot is stored, so the northern site is shared.
2. The mission has one permit there, for a northern squad.
3. `permit list`.

Expected: one line. `--control` has no regions.
"""

import time

from rig import CONTROL, JIGSAW_RULE, NORTH, SOUTH, iso, play, point, row


def steps(t):
    t.write_mission(
        [
            row("d-1", "squad-1", "north", NORTH, "imagery radio"),
            row("d-2", "squad-2", "south", SOUTH, "imagery radio", state="stored"),
        ],
        [JIGSAW_RULE],
        permits=[f"job-17,jigsaw,depot,squad-1,{iso(time.time() - 60)},{iso(time.time() + 7200)}"],
        sites=[point("depot", NORTH), point("works", SOUTH)],
    )
    t.up(*["--regions"] * (not CONTROL))
    listed = t.ask("permit", "list", ok=True)
    return len(
        listed
    ) != 1, f"the one permit is listed for {[permit['agents'] for permit in listed]}"


play(steps)
