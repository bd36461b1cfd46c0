#!/usr/bin/env python3
"""Ten minutes after a stray enters another region's cell, its own region's pager hears `resolved`, while the robot is still inside.

This takes 12 minutes.

Steps: each region has a route. A robot of north flies out of its range into south's cell, whose `at_most` is 0, and says `off` there.
Both regions page, under one id. Nothing fails, and no order is given.

Expected ("A breach closes only at a Clear or the place's removal"): no route hears `resolved` as its last word.
--control gives the robot a range that holds the cell.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), range=2500 if CONTROL else 200, max_speed=200)
    rig.row("s-1", "south", at(2000, 900))
    rig.rule("no-fly", "occupancy", {"cell": ("south", square(2100, half=100))}, at_most=0)
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.pagers()
    robot.fly(at(2100))
    robot.stop()
    robot.record("off", until=now() + 3_600_000)
    time.sleep(2.5)
    robot.mark(now())
    robot.deliver()
    told = lambda side: [
        page for page in rig.pages if page["side"] == side and page["kind"] == "breach"
    ]
    began = wait(lambda: told("north"), "north's page")[0]["shown"]
    sleep_until(began + 640_000)
    for page in told("north") + told("south"):
        print(
            "           %+.1f s" % ((page["shown"] - rig.starts) / 1000),
            page["side"],
            page["id"],
            page["state"],
            page["summary"],
        )
    if rig.verdict("south", "no-fly", "cell", now() - 6000)["answer"] != "violation":
        raise SetupFailed("the cell is no longer broken")
    last = {side: told(side)[-1]["state"] for side in rig.nodes}
    return (
        "resolved" in last.values(),
        f"the cell is still a Violation, and the routes last heard: {last}",
    )


main(trial)
