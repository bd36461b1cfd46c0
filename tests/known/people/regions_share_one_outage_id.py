#!/usr/bin/env python3
"""After `add-region`, two regions' critical `shard` alerts have one id. The second reads as a repeat, and either's end closes both.

Steps: a cluster with a webhook gets a second region by `cluster add-region south`. After a power cut only one node of each
region comes back, so neither decides. North's others are then started, and south's stay down. The receiver goes by `id` and `state`, as the manual says.

Expected (only "a repeat has the same `id` and `state`"): a `shard` alert still fires at the receiver, for the south.
--control leaves north's nodes running.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("s-1", "south", at(50000))
    rig.rule(
        "radio",
        "budget",
        {"yard": ("north", square(0)), "quay": ("south", square(50000))},
        under=1000,
        within="4s",
    )
    rig.up()
    rig.give("north", "alerts-add", name="pager", url=rig.pager() + "/all")
    rig.add_region("south")
    time.sleep(5)
    since = now()
    rig.kill(*rig.nodes["south"], *([] if CONTROL else rig.nodes["north"]))
    time.sleep(1)
    rig.start("n4", *([] if CONTROL else ["n1"]))
    outages = lambda state: [
        page
        for page in rig.pages
        if page["kind"] == "shard" and page["state"] == state and page["shown"] > since
    ]
    wait(
        lambda: len({page["link"] for page in outages("firing")}) == (1 if CONTROL else 2),
        "the shard alerts",
        75,
    )
    if not CONTROL:
        rig.start("n2", "n3")
        wait(lambda: outages("resolved"), "north's alert to end", 90)
    time.sleep(5)
    firing = {page["id"] for page in outages("firing")} - {
        page["id"] for page in outages("resolved")
    }
    away = rig.document("north", "overview")["unavailable_shards"]
    ids = sorted({page["id"] for page in outages("firing")})
    return (
        away and not firing,
        f"the shard alerts had the ids {ids}; {away} is still unavailable, and {len(firing)} fire at the receiver",
    )


main(trial, plain=True)
