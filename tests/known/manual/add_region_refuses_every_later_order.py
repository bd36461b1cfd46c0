#!/usr/bin/env python3
"""Once robots have joined by token, `cluster add-region` leaves both regions refusing every order, for good.

1. A cluster with no regions, whose roster has a north and a south. One robot of each joins by token, as joining.md says.
2. `cluster add-region south`.
3. Ordinary orders: an alert route, a permit and a stand-down in each region, a key's revocation, and the backup that
   regions.md asks for next. Each is tried for up to 20 s in all.

Expected (agents, tokens, routes and notes carry on): every order is carried out.
`--control` leaves out the joining. `--rotate` has `key rotate` of one southern robot in its place.
"""

import sys

from rig import CONTROL, JIGSAW_RULE, NORTH, SOUTH, play, point, row, until


def steps(t):
    t.write_mission(
        [
            row("d-1", "squad-1", "north", NORTH, "imagery radio"),
            row("d-2", "squad-2", "south", SOUTH, "imagery radio"),
        ],
        [JIGSAW_RULE],
        sites=[point("depot", NORTH), point("works", SOUTH)],
    )
    t.up()
    if "--rotate" in sys.argv:
        t.order("key", "rotate", "d-2")
    elif not CONTROL:
        t.join("d-1")
        t.join("d-2")
    t.add_region("south")
    left = {
        "alerts add": ["alerts", "add", "pager", f"http://127.0.0.1:{t.base + 400}/hook"],
        "permit add in north": [
            "permit",
            "add",
            "job-1",
            "--rule",
            "jigsaw",
            "--place",
            "depot",
            "--agents",
            "d-1",
            "--from",
            "now",
            "--to",
            "+4h",
        ],
        "permit add in south": [
            "permit",
            "add",
            "job-2",
            "--rule",
            "jigsaw",
            "--place",
            "works",
            "--agents",
            "d-2",
            "--from",
            "now",
            "--to",
            "+4h",
        ],
        "stand-down in north": ["agent", "stand-down", "d-1", "--unheard"],
        "stand-down in south": ["agent", "stand-down", "d-2", "--unheard"],
        "key revoke": ["key", "revoke", "d-1", "--stolen", "-5s"],
        "backup": ["cluster", "backup"],
    }
    total, said = len(left), []

    def all_done():
        for name, order in list(left.items()):
            done = t.order(*order, *[f"backup-{len(said)}"] * (name == "backup"), ok=False)
            if done.returncode:
                said.append(done.stderr.strip()[:80])
            else:
                del left[name]
        return not left

    if until(all_done, 20, pause=3):
        return False, f"all {total} orders were carried out"
    return (
        True,
        f"{len(left)} of {total} orders are refused ({', '.join(left)}): {sorted(set(said))}",
    )


play(steps)
