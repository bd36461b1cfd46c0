"""Writes a small mission of regions in a row, and a trace that often breaks it.

Agents work at spots. Each region has one inland, and shares one with each neighbour. A spot has a
cell, a zone and some sites, and one zone of another rule spans all spots.
"""

import json
import math
import random
import re
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from ..logs import Json

REGIONS = "north", "east", "south", "west"
KINDS = "imagery", "radio"
WINDOW_MS = 2000
STEP_MS = 500
SITE_MS = 16_000  # Agents then turn to a new site, so first breaches keep coming, and each pages.
APART_M = 6000
CELL_M, BASE_M, STRIDE_M = 20, 90, 9
MISSION = """name: regions
starts: {starts}
ends: {ends}
window: 2s
position_error: 30m
tolerance:
  clock: 250ms
  fix: 5m
  silence: 3s
roster: roster.csv
rules:
  - name: jigsaw
    type: collection
    places: jigsaw.geojson
    kinds:
      - imagery
      - radio
    within: 4s
  - name: budget
    type: budget
    places: budget.geojson
    under: 100
    within: 3s
  - name: wide
    type: budget
    places: wide.geojson
    under: {wide}
    within: 3s
  - name: crowding
    type: occupancy
    places: crowding.geojson
    at_most: 1
"""


class Spot(NamedTuple):
    name: str
    east_m: float
    regions: tuple[str, ...]


def at(east_m: float, north_m: float = 0) -> Json:
    lon = -1.5 + east_m / (111_560 * math.cos(math.radians(54)))
    return {"lat": round(54 + north_m / 111_305, 7), "lon": round(lon, 7)}


def point(east_m: float, north_m: float = 0) -> Json:
    there = at(east_m, north_m)
    return {"type": "Point", "coordinates": [there["lon"], there["lat"]]}


def box(east_m: float, half_width_m: float, half_height_m: float) -> Json:
    corners = (-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)
    ring = [point(east_m + x * half_width_m, y * half_height_m)["coordinates"] for x, y in corners]
    return {"type": "Polygon", "coordinates": [ring]}


def feature(name: str, region: str, shape: Json) -> Json:
    return {"type": "Feature", "id": name, "properties": {"region": region}, "geometry": shape}


def rfc(ms: int) -> str:
    return datetime.fromtimestamp(ms / 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def write_world(
    folder: Path, regions: tuple[str, ...], span: range, seed: int, most_sites: int = 1000
) -> None:
    chance = random.Random(seed)
    spots = [Spot(region, i * APART_M, (region,)) for i, region in enumerate(regions)]
    spots += [
        Spot("-".join(two), (i + 0.5) * APART_M, two) for i, two in enumerate(pairwise(regions))
    ]
    folder.mkdir(parents=True)
    (folder / "mission.yaml").write_text(
        MISSION.format(starts=rfc(span.start), ends=rfc(span.stop), wide=75 * len(spots))
    )
    sites = min(most_sites, len(span) // SITE_MS + 1)
    for rule, features in _places(spots, sites, chance).items():
        collection = {"type": "FeatureCollection", "features": features}
        (folder / f"{rule}.geojson").write_text(json.dumps(collection))
    rows = ["agent,squad,region,lat,lon,max_speed,kinds,sensor_range,range"]
    lines: list[Json] = []
    for spot in spots:
        for side, region in zip((-1, 1), spot.regions, strict=False):
            for number in 1, 2:
                squad, base = f"{region}.at.{spot.name}", at(spot.east_m + side * BASE_M)
                rows.append(
                    f"{squad}.{number},{squad},{region},{base['lat']},{base['lon']},"
                    f"20,{' '.join(KINDS)},200,300"
                )
                lines += _events(f"{squad}.{number}", spot, side, span, sites, chance)
                lines += _jams(f"{squad}.{number}", span, chance)
    (folder / "roster.csv").write_text("\n".join(rows) + "\n")
    lines.sort(key=lambda line: line["t"])
    (folder / "trace.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))


def slow_down(folder: Path, span: range, times: int) -> None:
    """Stretches a world's time backwards from its end, with its rules and speeds."""

    def stretched(t: int) -> int:
        return span.stop - (span.stop - t) * times

    mission = (folder / "mission.yaml").read_text()
    mission = re.sub(r": (\d+)s$", lambda s: f": {int(s[1]) * times}s", mission, flags=re.MULTILINE)
    (folder / "mission.yaml").write_text(
        mission.replace(rfc(span.start), rfc(stretched(span.start)))
    )
    roster = folder / "roster.csv"
    roster.write_text(roster.read_text().replace(",20,", f",{20 / times},"))
    trace = folder / "trace.jsonl"
    trace.write_text(
        re.sub(r'"t": (\d+)', lambda t: f'"t": {stretched(int(t[1]))}', trace.read_text())
    )


def _places(spots: list[Spot], sites: int, chance: random.Random) -> dict[str, list[Json]]:
    def place(spot: Spot, name: str, shape: Json) -> Json:
        return feature(f"{spot.name}.{name}", chance.choice(spot.regions), shape)

    return {
        "jigsaw": [place(s, f"site-{i}", point(s.east_m)) for s in spots for i in range(sites)],
        "budget": [place(s, "zone", box(s.east_m, 2 * BASE_M, BASE_M)) for s in spots],
        "crowding": [place(s, "cell", box(s.east_m, CELL_M, CELL_M)) for s in spots],
        "wide": [
            feature("all", chance.choice(spots).regions[0], box(APART_M, 3 * APART_M, BASE_M))
        ],
    }


def _events(
    name: str, spot: Spot, side: int, span: range, sites: int, chance: random.Random
) -> Iterator[Json]:
    """It goes into the cell and out again, and collects and emits on its way."""
    off_m = goal_m = BASE_M
    for t in range(span.start + chance.randrange(STEP_MS), span.stop, STEP_MS):
        if off_m == goal_m and chance.random() < (0.1 if goal_m == BASE_M else 0.06):
            goal_m = BASE_M - goal_m
        off_m += max(-STRIDE_M, min(STRIDE_M, goal_m - off_m))
        line = {"agent": name, "t": t, "type": "position"} | at(spot.east_m + side * off_m)
        draw = chance.random() * len(spot.regions)
        if draw < 0.1:
            site = f"{spot.name}.site-{(t - span.start) // SITE_MS % sites}"
            line |= {"type": "collect", "kind": chance.choice(KINDS), "site": site}
        elif draw < 0.22:
            line |= {"type": "emit", "amount": chance.randrange(1, 70)}
        yield line


def _jams(name: str, span: range, chance: random.Random) -> Iterator[Json]:
    t = span.start
    while (t := t + chance.randrange(10_000, 300_000)) < span.stop - 20_000:
        yield {"t": t, "link": "jam", "agents": [name]}
        t += chance.randrange(2000, 15_000)
        yield {"t": t, "link": "up", "agents": [name]}
