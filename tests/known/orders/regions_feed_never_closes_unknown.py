#!/usr/bin/env python3
"""A feed with `region=north` gets an Unknown that awaits north's jammed robot at a place of south, and never the Clear that ends it.

Steps: on a plain cluster, north's robot has no range, and is jammed until it blocks south's cell. It then delivers.

Expected (P65: `watch` misses nothing): each window that this feed called Unknown gets its verdict there.
--control follows the feed with no region.
"""

from rig import *


def trial(rig):
    rig.row("n", "north", at(0), range="", max_speed=100)
    rig.row("s", "south", at(1500))
    rig.rule(
        "crowding",
        "occupancy",
        {"north-yard": ("north", square(0)), "south-yard": ("south", square(1500))},
        at_most=1,
    )
    rig.up()
    n = rig.fleet()["n"]
    rig.await_clear("north", "crowding", "south-yard")
    feed = Feed(rig, "north", **({} if CONTROL else {"region": "north"}))
    n.jammed = True
    unknown = wait(
        lambda: [
            v
            for v in feed.records
            if v["place"] == "south-yard"
            and v["answer"] == "unknown"
            and v["evidence"] == "incomplete"
        ],
        "an Unknown",
        60,
    )[-1]
    n.jammed = False
    t = ms(unknown["from"])
    wait(
        lambda: rig.verdict("north", "crowding", "south-yard", t).get("answer") == "clear",
        "the Clear",
    )
    closed = poll(lambda: feed.about("crowding", "south-yard", t)[-1]["answer"] == "clear", 10)
    rig.show(feed.about("crowding", "south-yard", t))
    return not closed, "the window is Clear, and the feed's last word is " + (
        "clear" if closed else "unknown"
    )


main(trial, regions=("north",))
