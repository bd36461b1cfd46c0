#!/usr/bin/env python3
"""The Violations of a budget that a squad's ten-minute replay proves come long after its events are acknowledged.

1. Three nodes. Two squads of 40 robots work in the same ten zones, each robot at 20 events a second, a quarter of them emissions.
2. Each squad alone uses two thirds of every zone's budget for 60 s.
3. One squad is jammed for ten minutes, and then replays its 480,000 events. No node has a fault.
4. Each broken window must be shown within 5 s of the acknowledgement of the whole backlog.

The control jams the squad for only the last 20 s.
"""

import random

from rig import WINDOW_MS, SetUpFailed, Story, conclude, ms, square

ZONES = range(10)
ROBOTS = range(80)
PAST_MS, RETURN_MS, END_MS = 580_000, 23_700, 90_000
UNDER = len(ROBOTS) // len(ZONES) * 5 * 60 * 10 * 3 // 4
TERMS = f"window: 10s\nrules:\n  - {{name: radio, type: budget, places: places.geojson, within: 60s, under: {UNDER}}}\n"


def lat(robot):
    return 50 + robot % len(ZONES) / 200


def trace(jam_ms):
    dice, dark = random.Random(1), [f"d-{robot}" for robot in ROBOTS[40:]]
    for t in range(-PAST_MS, END_MS, 50):
        if t in (jam_ms, RETURN_MS):
            yield {"t": t, "link": "jam" if t == jam_ms else "up", "agents": dark}
        for robot in ROBOTS:
            action = (
                {"type": "emit", "amount": dice.randint(1, 19)}
                if dice.random() < 0.25
                else {"type": "position"}
            )
            yield {
                "agent": f"d-{robot}",
                "t": t + robot // 2,
                "lat": lat(robot),
                "lon": round(8 + dice.random() / 1e5, 7),
            } | action


def play(is_control):
    roster = [f"d-{robot},squad-{robot // 40},north,{lat(robot)},8,3,100000" for robot in ROBOTS]
    places = [square(f"zone-{zone}", lat(zone), 8) for zone in ZONES]
    with Story(
        terms=TERMS,
        roster=roster,
        places=places,
        trace=trace(RETURN_MS - 20_000 if is_control else -PAST_MS),
        past_ms=PAST_MS,
        lead=10,
    ) as run:
        run.until(END_MS / 1000)
        backlog = (RETURN_MS + PAST_MS) // 50
        acks = [ack for ack in run.read("acks") if ack["first"] <= backlog]
        if sum(min(ack["last"], backlog) - ack["first"] + 1 for ack in acks) < backlog * len(
            ROBOTS
        ):
            raise SetUpFailed("the backlog was not acknowledged")
        received, shown = max(ack["at"] for ack in acks), {}
        for record in run.read("feed-1"):
            for window in (
                range(ms(record["from"]), ms(record["to"]), WINDOW_MS)
                if record["answer"] == "violation"
                else ()
            ):
                shown.setdefault((record["place"], window - run.live), record["t"])
        windows = range(60_000 - PAST_MS, END_MS - 2 * WINDOW_MS, WINDOW_MS)
        waits = {
            (zone, window): shown.get((f"zone-{zone}", window), run.live + END_MS)
            - max(received, run.live + window + 1000)
            for zone in ZONES
            for window in windows
        }
        print(f"the backlog was acknowledged {received - run.live - RETURN_MS} ms after the jam")
        print(
            "worst wait of each window, in s:",
            [round(max(waits[zone, window] for zone in ZONES) / 1000, 1) for window in windows],
        )
        late = sum(wait > 5000 for wait in waits.values())
        return (
            late > 0,
            f"{late} of {len(waits)} Violations came over 5 s after all their pieces were acknowledged; the worst took {max(waits.values())} ms",
        )


conclude(play)
