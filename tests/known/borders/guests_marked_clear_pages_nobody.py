#!/usr/bin/env python3
"""A Clear that another region's robot puts in question pages nobody, though every region has a route.

Steps: each region has a route, added with `alerts add --region R`. A robot of north is beside south's site, whose windows are Clear.
It hands in a late `blind` for some of them. Nothing fails. The Clears are marked, and `incidents` lists a `lost` incident.

Expected ("marked Clears alert at once"): a route is told. On a cluster without regions, north's is.
--control lets south's robot hand in the late `blind`.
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
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["s-1" if CONTROL else "n-1"]
    rig.pagers()
    rig.await_clear("south", "jigsaw", "site")
    t = now() - 8000
    robot.late(t, "blind", until=t + 1000)
    rig.say(f"{robot.name} hands in a late blind")
    marked = wait(
        lambda: (
            (v := rig.verdict("south", "jigsaw", "site", t + 500)).get("evidence") == "lost" and v
        ),
        "the mark",
    )
    rig.say(rig.brief(marked))
    paged = lambda: [
        page["side"] for page in rig.pages if page["kind"] in ("lost", "contradiction")
    ]
    began = now()
    poll(paged, 100)
    rig.command("incidents", "--pending")
    return (
        not paged(),
        f"{(now() - began) // 1000} s after the Clear was marked, these routes had been told: {paged()}",
    )


main(trial)
