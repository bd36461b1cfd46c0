#!/usr/bin/env python3
"""The backlog of one jammed robot stops all verdicts of its shard for minutes, if a zone has `sum: seconds`.

1. A zone has the manual's rule of time spent (`sum: seconds`, `within: 1h`), far from its budget.
   A cell 20 km away may hold nobody.
2. g-1 stands on the zone's edge with 20 fixes a second, which wander by a metre. It has been jammed for an hour,
   and now delivers its 72,000 events. They are all within its limits.
3. d-1, of another squad, then enters the cell three times. The time to each Violation is measured.

Expected: each is reported within 5 s. The script allows 10 s.
With --control the zone's rule is a budget of emissions, and the backlog is the same.
"""

import os
import random
import threading
import time

from rig import CONTROL, Agent, SetupFailed, at, main, now, sleep_until, square

MINUTES = int(os.environ.get("MINUTES", 60))
ROBOTS = int(os.environ.get("ROBOTS", 1))


def only_last_marker(agent, through):
    agent.mark(through)
    agent.markers = {max(agent.markers): agent.markers[max(agent.markers)]}


def trial(rig):
    for i in range(1, ROBOTS + 1):
        rig.row(f"g-{i}", at(50), range=500)
    rig.row("d-1", at(20_070), range=500, squad="s2")
    rig.rule(
        "exposure",
        "budget",
        {"yard": square(0)},
        under=1_000_000,
        within="1h",
        **({} if CONTROL else {"sum": "seconds"}),
    )
    rig.rule("keep-out", "occupancy", {"cell": square(20_000)}, at_most=0)
    rig.up()

    end = now() // rig.window * rig.window
    drone = Agent(rig, "d-1", at(20_070))
    drone.record("off", t=rig.starts)
    only_last_marker(drone, end)
    drone.go_live(end)
    noise, robots = random.Random(1), [Agent(rig, f"g-{i}") for i in range(1, ROBOTS + 1)]
    for robot in robots:
        for t in range(rig.starts, end, 50):
            robot.record(t=t, where=at(50 + noise.uniform(-1, 1)))
        only_last_marker(robot, end)
    rig.settled("keep-out", "cell", end, 40)

    sleep_until(now() // rig.window * rig.window + rig.window)
    for robot in robots:
        robot.deliver()
    waits = []
    while len(waits) < 3 and sum(waits) < 40:
        sleep_until(now() // rig.window * rig.window + rig.window + 500 if waits else 0)
        with drone.lock:
            drone.record(where=at(20_045))
            entered = drone.log[-1]["t"]
            drone.where = at(20_070)
            drone.deliver()
        acknowledged, seen = time.monotonic(), threading.Event()
        threading.Thread(target=look, args=(rig, entered, seen), daemon=True).start()
        seen.wait(60)
        waits.append(round(time.monotonic() - acknowledged, 1))
    return (
        max(waits) > 10,
        f"after the backlog, Violations at the far cell took {waits} s (60 is where the wait was given up)",
    )


def look(rig, t, seen):
    while not rig.closing:
        try:
            if rig.verdict("keep-out", "cell", t).get("answer") == "violation":
                return seen.set()
        except (SetupFailed, OSError):
            print("    the cell's verdict is unavailable", flush=True)
        time.sleep(0.1)


main(trial, window=10_000, age=MINUTES * 60_000)
