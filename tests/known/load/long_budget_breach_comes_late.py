#!/usr/bin/env python3
"""When a budget with a ten-minute lookback is first broken in many zones, their Violations come late.

1. Three nodes, and one region of the standard fleet: 480 robots in 12 squads, at 20 events a second. That is 8% of the standard load.
2. They work in 20 zones, and each squad has robots in every zone. A quarter of the events are emissions.
3. The budget, with `within: 10m`, is exceeded everywhere from 10 s into the live part. No node has a fault, and no link is jammed.
4. A robot also enters a forbidden cell in each window, which shows whether the machine is idle and whether other rules suffer.
5. Each Violation must be shown within 5 s of its last piece.

The control has `within: 5m`, and the same events and verdicts.
"""

import json
import random

from rig import WINDOW_MS, SetUpFailed, Story, conclude, ms, square

ZONES, ROBOTS = range(20), range(480)
LIVE_MS, PAST_MS = 90_000, 700_000
EACH_SECOND = len(ROBOTS) // len(ZONES) * 5 * 10
WORKED_S = 110


def lat(robot):
    return 50 + robot % len(ZONES) / 200


def trace():
    dice = random.Random(1)
    for robot in ROBOTS:
        yield {
            "agent": f"d-{robot}",
            "t": -PAST_MS,
            "type": "off",
            "until": -1000 * WORKED_S,
            "lat": lat(robot),
            "lon": 8,
        }
    for t in range(-1000 * WORKED_S, LIVE_MS, 50):
        yield {
            "agent": "intruder",
            "t": t,
            "type": "position",
            "lat": 49.00049 if t > 0 and 3000 <= t % WINDOW_MS < 5000 else 49.00059,
            "lon": 8,
        }
        for robot in ROBOTS:
            action = (
                {"type": "emit", "amount": 10}
                if (t // 50 + robot) % 4 == 0
                else {"type": "position"}
            )
            yield {
                "agent": f"d-{robot}",
                "t": t + robot // 10,
                "lat": lat(robot),
                "lon": round(8 + dice.random() / 1e5, 7),
            } | action


class TwoRules(Story):
    def _write_mission(self):
        super()._write_mission()
        (self.folder / "w/cell.geojson").write_text(
            json.dumps({"type": "FeatureCollection", "features": [square("cell", 49, 8)]})
        )


def play(is_control):
    terms = f"""window: 10s
rules:
  - {{name: radio, type: budget, places: places.geojson, within: {5 if is_control else 10}m, under: {EACH_SECOND * (WORKED_S + 10)}}}
  - {{name: keep-out, type: occupancy, places: cell.geojson, at_most: 0}}
"""
    roster = [
        f"d-{robot},squad-{robot // 40},north,{lat(robot)},8,3,100000" for robot in ROBOTS
    ] + ["intruder,squad-0,north,49.00059,8,20,0"]
    places = [square(f"zone-{zone}", lat(zone), 8) for zone in ZONES]
    with TwoRules(
        terms=terms, roster=roster, places=places, trace=trace(), past_ms=PAST_MS, lead=40
    ) as run:
        run.until(LIVE_MS / 1000)
        shown = {}
        for record in run.read("feed-1"):
            for window in (
                range(ms(record["from"]), ms(record["to"]), WINDOW_MS)
                if record["answer"] == "violation"
                else ()
            ):
                shown.setdefault((record["place"], window - run.live), record["t"] - run.live)
        if shown.get(("cell", 0), LIVE_MS) > 6000:
            raise SetUpFailed("the first trespass was late, before any budget was broken")
        windows = range(WINDOW_MS, LIVE_MS - WINDOW_MS, WINDOW_MS)
        budget = [
            max(shown.get((f"zone-{zone}", window), LIVE_MS) for zone in ZONES) - window
            for window in windows
        ]
        trespass = [shown.get(("cell", window), LIVE_MS) - window - 3050 for window in windows]
        print(f"waits in each window, in ms: the budget's {budget}, the trespass's {trespass}")
        return (
            max(budget + trespass) > 5000,
            f"the worst wait was {max(budget)} ms for the budget, and {max(trespass)} ms for the other rule",
        )


conclude(play)
