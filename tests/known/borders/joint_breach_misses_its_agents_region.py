#!/usr/bin/env python3
"""A route for one region is never told of a breach that its robot made together with another region's, at that one's site.

Steps: each region has a route, added with `alerts add --region R`. A robot of north collects imagery at south's site, and a robot of south
collects radio there. Nothing fails. `incidents --region north` lists the breach, with the regions north and south.

Expected (docs/shift/alerts.md: "an incident belongs to the regions of its agents", and "also goes to its place's home"):
north's route gets the breach, as it does on a cluster without regions.
--control lets north's robot collect both kinds.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(-20), kinds="imagery radio")
    rig.row("s-1", "south", at(20), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"site": ("south", point(0))},
        kinds=["imagery", "radio"],
        within="1h",
    )
    rig.up()
    fleet = rig.fleet()
    rig.pagers()
    rig.await_clear("south", "jigsaw", "site")
    fleet["n-1"].record("collect", kind="imagery")
    fleet["n-1" if CONTROL else "s-1"].record("collect", kind="radio")
    paged = lambda side: [
        page for page in rig.pages if page["side"] == side and page["kind"] == "breach"
    ]
    wait(lambda: paged("south"), "south's page")
    rig.say("south's route got:", paged("south")[0]["summary"], paged("south")[0]["regions"])
    poll(lambda: paged("north"), 30)
    rig.command("incidents", "--region", "north")
    rig.command("alerts", "list")
    return (
        not paged("north"),
        f"north's route got {len(paged('north'))} alerts of the breach that names n-1, and south's {len(paged('south'))}",
    )


main(trial)
