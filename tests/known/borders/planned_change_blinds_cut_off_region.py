#!/usr/bin/env python3
"""A planned change of a shared place ends a cut-off neighbour's copy. Its pager hears that a breach is resolved while it goes on.

Steps: south owns a cell with `at_most: 1`, and two robots of north stay in it. Both regions page. South plans to tighten the cell to
`at_most: 0`, about a minute ahead. The order succeeds, with all links up. North is cut off from 16 s before the plan's time.

Expected: north goes on showing the Violation, which its own evidence proves under the old terms and the new.
Its breach is not `resolved`: the place is neither Clear nor removed.
--control gives the same change at once, before the cut, in place of the plan.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(-10))
    rig.row("n-2", "north", at(10))
    rig.row("s-1", "south", at(600))
    rig.rule("crowding", "occupancy", {"cell": ("south", square(0))}, at_most=1)
    rig.up()
    rig.fleet()
    rig.pagers()
    told = lambda state: [
        p
        for p in rig.pages
        if p["side"] == "north" and p["kind"] == "breach" and p["state"] == state
    ]
    wait(lambda: told("firing"), "north's page", 60)
    rig.rules["crowding"]["places"]["cell"] += ({"at_most": 0},)
    due = (now() + 56_000) // rig.window * rig.window
    rig.order("mission", "apply", rig.write(), "--overwrite", *([] if CONTROL else ["--from", due]))
    if now() > due - 22_000:
        raise SetupFailed("the order took too long")
    sleep_until(due - 16_000)
    rig.cut("north")
    sleep_until(due + 14_000)
    last = rig.verdict("north", "crowding", "cell", due + 4000, region="north")
    rig.show(rig.verdicts("north", "crowding", "cell", region="north"))
    for page in rig.pages:
        if page["kind"] == "breach":
            print(
                "           %+.1f s" % ((page["shown"] - rig.starts) / 1000),
                page["side"],
                page["id"],
                page["state"],
                page["summary"],
            )
    rig.command("incidents", "--region", "north")
    resolved = told("resolved") and told("resolved")[-1]["shown"] > told("firing")[-1]["shown"]
    return resolved or last.get("answer") != "violation", (
        f"with two of its robots in the cell, north says {last.get('answer')}, and its pager last heard {'resolved' if resolved else 'firing'}"
    )


main(trial)
