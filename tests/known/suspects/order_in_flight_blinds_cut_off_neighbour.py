#!/usr/bin/env python3
"""A link fails while an order about a shared place is under way. The neighbour stops showing its own robots' Violation there, and pages `resolved`.

Steps: south owns a cell with `at_most: 1`, and two robots of north stay in it. South orders a permit there for a robot of its own.
The link is slow, and is cut as soon as north has prepared for that order.

Expected: north goes on showing the Violation, which holds with and without the permit. At least, its breach is
not `resolved`: the place is neither Clear nor removed. --control cuts the link once the order is carried out.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(-10))
    rig.row("n-2", "north", at(10))
    rig.row("s-1", "south", at(600))
    rig.rule("crowding", "occupancy", {"cell": ("south", square(0))}, at_most=1)
    rig.up()
    rig.fleet()
    rig.order("alerts", "add", "pager", rig.pager() + "/north", "--region", "north")
    states = lambda: [page["state"] for page in rig.pages if page["kind"] == "breach"]
    wait(states, "north's page", 60)
    words = (
        "permit",
        "add",
        "job",
        "--rule",
        "crowding",
        "--place",
        "cell",
        "--agents",
        "s-1",
        "--from",
        "now",
        "--to",
        "+1h",
        "--region",
        "south",
    )
    if CONTROL:
        rig.order(*words)
        time.sleep(8)
    else:
        rig.relays.delay = 0.2
        threading.Thread(target=lambda: rig.order(*words, ok=None), daemon=True).start()
        deadline = now() + 30_000
        while "foreign" not in rig.ask("north", "audit", region="north")[1] and now() < deadline:
            time.sleep(0.02)
    rig.cut("north")
    time.sleep(30)
    last = rig.verdict("north", "crowding", "cell", now() - 5000, region="north")
    print(rig.ask("south", "audit", region="south")[1][-900:])
    return (
        states()[-1] == "resolved",
        f"with two of its robots in the cell, north says: {rig.brief(last)}; its pager has heard {states()}",
    )


main(trial)
