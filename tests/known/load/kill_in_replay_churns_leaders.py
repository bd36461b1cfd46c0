#!/usr/bin/env python3
"""A node dies while hours of evidence are replayed, and the shard then keeps changing its leader.

Robots replay two hours in which they break a budget with a long lookback, so each leader asks the
squads for many events. The first leader is killed meanwhile. One election must do, or two.
The control kills nothing.
"""

import itertools
import time

from rig import SetUpFailed, Story, conclude, square
from waits import AGENTS

ZONES, ROBOTS, PAST_MS = range(20), range(AGENTS // 4), 7_200_000


def lat(robot):
    return 50 + robot % len(ZONES) / 200


def play(is_control):
    with Story(
        terms="rules:\n  - {name: radio, type: budget, places: places.geojson, within: 10m, under: 1000}\n",
        roster=[f"d-{robot},squad-{robot // 40},north,{lat(robot)},8,3,100000" for robot in ROBOTS],
        places=[square(f"zone-{zone}", lat(zone), 8) for zone in ZONES],
        trace=(
            {
                "agent": f"d-{robot}",
                "t": t,
                "type": "emit",
                "amount": 1,
                "lat": lat(robot),
                "lon": 8,
            }
            for t in range(-PAST_MS, 90_000, 1000)
            for robot in ROBOTS
        ),
        past_ms=PAST_MS,
    ) as run:
        while not any(record["answer"] == "violation" for record in run.read("feed-1")):
            if run.bench.poll() is not None:
                raise SetUpFailed("the replay showed no Violation")
            time.sleep(0.5)
        if not is_control:
            run.kill(run.leader())
        seen = []
        for _ in range(300):
            seen.append(run.leader())
            time.sleep(0.2)
        changes = len(list(itertools.groupby(seen))) - 1
        return changes > 2, f"the shard changed its leader {changes} times"


conclude(play)
