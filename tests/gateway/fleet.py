"""Pairs of robots, each at a site of its own, and what they truly do there.

The first of a pair takes pictures now and then. In some windows the second also scans the radio,
which breaks the rule. What the broker gets to see of that depends on the pair's `trouble`.
"""

from __future__ import annotations

import json
import random
from datetime import UTC, datetime
from pathlib import Path

from .rig import BROKER_PORT, Message

WINDOW_MS = 5000
SPACING = 0.02
SITES_IN_A_ROW = 40
PROBES = "probes"

# With these, nothing is lost, so every verdict must be decided.
HARMLESS = ("none", "repeats", "delays", "vda5050")
HARMFUL = (
    "drops",
    "garbage",
    "flood",
    "fast_clock",
    "slow_clock",
    "set_back",
    "reboots",
    "vda5050_drops",
)


def rfc3339(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms / 1000, UTC).isoformat(timespec="milliseconds")


class Pair:
    def __init__(self, index: int, trouble: str, starts_ms: int, windows: int, seed: int) -> None:
        self.trouble, self.starts_ms = trouble, starts_ms
        self.site = f"site-{index}"
        self.lat = round(50 + index // SITES_IN_A_ROW * SPACING, 7)
        self.lon = round(10 + index % SITES_IN_A_ROW * SPACING, 7)
        self.random = random.Random(f"{seed} {index}")
        # Each breach also shows in the next window, and has none of its own pieces nearby.
        self.breaches: dict[int, int] = {}
        pictures, scans = [], []
        for window in range(1 + index % 4, windows - 1, 4):
            at_ms = starts_ms + window * WINDOW_MS + self.random.randrange(500, 3500)
            pictures.append(at_ms)
            if self.random.random() < 0.6:
                scans.append(at_ms + 1000)
        kind = Vehicle if trouble.startswith("vda5050") else Drone
        self.robots: list[Robot] = [
            Drone(f"a-{index}", self, "imagery", pictures, "none"),
            kind(f"b-{index}", self, "radio", scans, trouble),
        ]

    def note_breach(self, at_ms: int) -> None:
        self.breaches[(at_ms - self.starts_ms) // WINDOW_MS] = at_ms

    def probe(self, at_ms: int) -> Message:
        """It goes just before a breach's last piece, and shows when the broker delivers that."""
        return PROBES.encode(), f"{self.site} {(at_ms - self.starts_ms) // WINDOW_MS}".encode()


class Robot:
    def __init__(self, name: str, pair: Pair, kind: str, due_ms: list[int], trouble: str) -> None:
        self.name, self.pair, self.kind = name, pair, kind
        self.due_ms, self.trouble = due_ms, trouble
        self.number = 0
        self.actions = 0
        self.held: list[Message] = []

    def step(self, now_ms: int) -> list[Message]:
        """Takes the robot's turn, and returns what then reaches the broker."""
        raise NotImplementedError

    def acts(self, now_ms: int) -> bool:
        if not self.due_ms or now_ms < self.due_ms[0]:
            return False
        self.due_ms.pop(0)
        self.actions += 1
        if self.kind == "radio":
            self.pair.note_breach(now_ms)
        return True

    def is_troubled(self, now_ms: int) -> bool:
        """For 12 s of every 30."""
        return now_ms >= self.pair.starts_ms and 8000 <= now_ms % 30_000 < 20_000

    def deliver(self, message: Message, acts: bool, now_ms: int) -> list[Message]:
        """The messages that reach the broker now."""
        chance = self.pair.random.random()
        if self.trouble.endswith("drops") and (acts or chance < 0.002):
            return []
        if self.trouble == "repeats":
            self.held = [*self.held[-20:], message]
            again = [self.pair.random.choice(self.held)] if chance < 0.3 else []
            return [message] * (3 if acts else 1) + again
        if self.trouble == "delays":
            self.held.append(message)
            return [] if self.is_troubled(now_ms) else [self.held.pop(0) for _ in self.held[:]]
        if self.trouble == "garbage" and acts:
            return [
                (message[0], message[1][:-9] if chance < 0.5 else b" " * 3_000_000 + message[1])
            ]
        if self.trouble == "flood" and self.is_troubled(now_ms):
            return [message] + [(message[0], b'{"type":"noise"' + b" " * 2000)] * 20
        return [message]


class Drone(Robot):
    def __init__(self, name: str, pair: Pair, kind: str, due_ms: list[int], trouble: str) -> None:
        super().__init__(name, pair, kind, due_ms, trouble)
        self.topic = f"fleet/{self.name}/events".encode()
        self.form = b'{"source":"main","source_seq":%%d,"t":%%d,"lat":%.7f,"lon":%.7f,%%b}' % (
            self.pair.lat,
            self.pair.lon,
        )

    def step(self, now_ms: int) -> list[Message]:
        acts = self.acts(now_ms)
        self.number += 1
        event = b'"type":"position"'
        if acts:
            event = b'"type":"collect","kind":"%b","n":%d' % (self.kind.encode(), self.actions)
        if self.trouble == "none":
            line = (self.topic, self.form % (self.number, now_ms, event))
            breaks = acts and self.kind == "radio"
            return [self.pair.probe(now_ms), line] if breaks else [line]
        message = (self.topic, self.form % (self.number, now_ms + self.skew_ms(now_ms), event))
        if self.trouble == "reboots" and acts:
            self.number = 0
            return []
        return self.deliver(message, acts, now_ms)

    def skew_ms(self, now_ms: int) -> int:
        if self.trouble == "slow_clock":
            return -7000 if now_ms < self.pair.starts_ms + 28_000 else 0
        troubled = self.is_troubled(now_ms)
        return {"fast_clock": 7000, "set_back": -7000}.get(self.trouble, 0) if troubled else 0


class Vehicle(Robot):
    def step(self, now_ms: int) -> list[Message]:
        acts = self.acts(now_ms)
        self.number += 1
        scan = {"actionId": str(self.actions), "actionType": "scan", "actionStatus": "FINISHED"}
        state = {
            "headerId": self.number,
            "timestamp": rfc3339(now_ms),
            "version": "2.0.0",
            "agvPosition": {"x": 1, "y": 2, "mapId": self.pair.site, "positionInitialized": True},
            "actionStates": [scan] if self.actions else [],
        }
        topic = f"uagv/v2/acme/{self.name}/state".encode()
        return self.deliver((topic, json.dumps(state).encode()), acts, now_ms)


def write_mission(folder: Path, pairs: list[Pair], starts_ms: int, windows: int) -> None:
    (folder / "mission.yaml").write_text(
        f"name: pairs\nstarts: {starts_ms}\nends: {starts_ms + windows * WINDOW_MS}\n"
        "window: 5s\nroster: roster.csv\nrules:\n"
        "  - {name: jigsaw, type: collection, places: sites.geojson,"
        " kinds: [imagery, radio], within: 5s}\n"
    )
    rows = ["agent,squad,region,lat,lon,max_speed,kinds,sensor_range,max_emit,range,gateway"]
    for index, pair in enumerate(pairs):
        for robot in pair.robots:
            squad = f"squad-{robot.name[0]}{index // 100}"
            rows.append(f"{robot.name},{squad},r,{pair.lat},{pair.lon},5,{robot.kind},50,0,100,g")
    (folder / "roster.csv").write_text("\n".join(rows) + "\n")
    sites = [
        {
            "type": "Feature",
            "id": pair.site,
            "properties": {},
            "geometry": {"type": "Point", "coordinates": [pair.lon, pair.lat]},
        }
        for pair in pairs
    ]
    (folder / "sites.geojson").write_text(
        json.dumps({"type": "FeatureCollection", "features": sites})
    )
    maps = "".join(f"  {p.site}: {{lat: {p.lat}, lon: {p.lon}, rotation: 0}}\n" for p in pairs)
    (folder / "gateway.yaml").write_text(
        f"name: g\nbroker: mqtt://127.0.0.1:{BROKER_PORT}\nspool: spool\ntopics:\n"
        '  - {format: lines, topic: "fleet/{agent}/events"}\n'
        '  - {format: vda5050, topic: "uagv/v2/acme/{agent}"}\n'
        f"actions:\n  scan: {{type: collect, kind: radio}}\nmaps:\n{maps}"
    )
