#!/usr/bin/env python3
"""A node that lags tells the pager `resolved` for a breach that goes on, and nobody pages it again.

1. Three nodes, one webhook, and 20 robots, each beside a forbidden cell of its own.
2. Each robot enters its cell for 2 s and leaves. The pager hears `firing`, and then `resolved`.
3. The links between n1's peer port and the other nodes' are cut for 15 s. With `--pause`, n1 is stopped for that time instead.
4. Meanwhile the robots enter again, and stay to the end. n2 pages each return.
5. 25 s after the fault, each cell must have an alert whose last message is `firing`.

The control has no fault.
"""

import sys

from rig import SetUpFailed, Story, conclude, ms, square

ROBOTS = range(20)
TERMS = "window: 1s\ntolerance: none\nrules:\n  - {name: keep-out, type: occupancy, places: places.geojson, at_most: 0}\n"


def trace():
    for t in range(0, 70_000, 200):
        for robot in ROBOTS:
            is_inside = 4000 <= t < 6000 or t >= 20_000 + 400 * robot
            yield {
                "agent": f"d-{robot}",
                "t": t,
                "type": "position",
                "lat": 50 + robot / 10 + (0.00045 if is_inside else 0.00055),
                "lon": 8,
            }


def play(is_control):
    roster = [f"d-{robot},squad,north,{50 + robot / 10 + 0.00055:.5f},8,100,0" for robot in ROBOTS]
    places = [square(f"cell-{robot}", 50 + robot / 10, 8) for robot in ROBOTS]
    with Story(terms=TERMS, roster=roster, places=places, trace=trace(), relays=True) as run:
        run.until(19.8)
        if not is_control:
            with run.paused(1) if "--pause" in sys.argv else run.cut(1):
                run.until(35)
        run.until(60)
        pages = [page for page in run.read("pages") if page["kind"] == "breach"]
        broken = {
            record["place"]
            for record in run.read("feed-1")
            if record["answer"] == "violation" and ms(record["to"]) > run.live + 55_000
        }
        if len(broken) != len(ROBOTS) or not pages:
            raise SetUpFailed(f"{len(broken)} cells are broken at the end, with {len(pages)} pages")
        silent = sorted(
            broken
            - {
                page["place"]
                for page in {page["id"]: page for page in pages}.values()
                if page["state"] == "firing"
            }
        )
        for page in pages:
            if page["place"] in silent[:1]:
                print(
                    f"{(page['t'] - run.live) / 1000:5.1f} s",
                    page["id"],
                    page["state"],
                    "from",
                    page["link"].split("/")[2],
                    "resolved:",
                    page["resolved"],
                )
        return (
            bool(silent),
            f"{len(silent)} of {len(broken)} cells are still broken, and the pager's last word for them is `resolved`",
        )


conclude(play)
