"""Shows that the checker passes a right history, and fails corrupted and empty ones."""

import json
import unittest
from collections.abc import Callable
from copy import deepcopy
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from .judge import Judge
from .logs import Json, in_chunks
from .tally import CHECKS

History = dict[str, list[Json]]
MISSION = """starts: 1970-01-01T00:00:00Z
ends: 1970-01-01T00:01:00Z
window: 10s
position_error: 30m
roster: roster.csv
rules:
  - name: site
    type: collection
    places: places.geojson
    kinds:
      - x
      - y
    within: 10s
  - name: zone
    type: budget
    places: places.geojson
    under: 10
    within: 5s
  - name: cell
    type: occupancy
    places: places.geojson
    at_most: 1
"""
ROSTER = "agent,lat,lon,max_speed,kinds,sensor_range\na,1,1,20,x,100\nb,1,1,20,y,100\n"
SQUARE = {"type": "Polygon", "coordinates": [[[1, 1], [1.001, 1], [1.001, 1.001], [1, 1.001]]]}
RIM, OUTSIDE = {"lat": 1, "lon": 1}, {"lat": 1, "lon": 0.9999999}
# Each rule is broken only just. Agent b is jammed from 25 s to 35 s, which delays one window.
EVENTS: list[Json] = [
    {"agent": "a", "seq": 1, "t": 0, "type": "collect", "kind": "x", "site": "p", **OUTSIDE},
    {"agent": "a", "seq": 2, "t": 11_000, "type": "emit", "amount": 4, **RIM},
    {"agent": "a", "seq": 3, "t": 16_000, "type": "position", **OUTSIDE},
    {"agent": "a", "seq": 4, "t": 52_000, "type": "position", **OUTSIDE},
    {"agent": "b", "seq": 1, "t": 10_000, "type": "collect", "kind": "y", "site": "p", **OUTSIDE},
    {"agent": "b", "seq": 2, "t": 15_999, "type": "emit", "amount": 6, **RIM},
    {"agent": "b", "seq": 3, "t": 16_000, "type": "position", **OUTSIDE},
]
LINKS: list[Json] = [
    {"t": 25_000, "link": "jam", "agents": ["b"]},
    {"t": 35_000, "link": "up", "agents": ["b"]},
]
PROOFS = {"site": (10_100, 1, 1), "zone": (16_100, 2, 2), "cell": (16_100, 2, 3)}


def verdict(rule: str, start_s: int, answer: str, shown: int) -> Json:
    start, end = (datetime.fromtimestamp(s, UTC).isoformat() for s in (start_s, start_s + 10))
    subject = {"rule": rule, "place": "p", "from": start, "to": end}
    return subject | {"answer": answer, "evidence": "complete", "shown": shown, "cursor": ""}


def right_history() -> History:
    feed = []
    for rule, (shown, first, last) in PROOFS.items():
        proof = [{"agent": agent, "first": first, "last": last} for agent in "ab"]
        feed += [
            verdict(rule, 0, "clear", 10_500),
            verdict(rule, 10, "violation", shown) | {"events": proof},
            verdict(rule, 20, "unknown", 32_000) | {"missing": [{"agent": "b", "first": 4}]},
            verdict(rule, 20, "clear", 35_500),
            verdict(rule, 30, "clear", 40_500),
            verdict(rule, 40, "clear", 50_500),
            verdict(rule, 50, "clear", 60_500),
        ]
    acked = {event["t"]: event["t"] + 50 for event in EVENTS} | {52_000: 54_000}
    early = [record for record in feed if record["shown"] < 33_000]
    final = [record for record in feed if record["answer"] != "unknown"]
    history = {
        "acks": [
            {"agent": e["agent"], "first": e["seq"], "last": e["seq"], "at": acked[e["t"]]}
            for e in EVENTS
        ],
        "evidence": EVENTS,
        "lookups": [{"agent": "a", "began": 20_000, "exit": 0, "lines": EVENTS[:3]}],
        "polls": [{"to": 30_000, "began": 33_000, "shown": 34_000, "exit": 0, "lines": early}],
        "final": [{"shown": 70_000, "exit": 0, "lines": final}],
        "feed-steady": feed,
        "feed-resumed": feed,
        "feed-replayed": feed,
    }
    return {name: deepcopy(lines) for name, lines in history.items()}


def failed_checks(history: History, script: str = "faults") -> set[str]:
    faults = [
        {"kind": "kill", "nodes": ["n1"], "from": 36_000, "to": 48_000},
        {"kind": "pause", "nodes": ["n1", "n2"], "from": 51_000, "to": 53_000},
    ]
    places = {"features": [{"id": "p", "properties": {}, "geometry": SQUARE}]}
    files = {
        "run.json": json.dumps({"script": script, "live_from": 0, "faults": faults, "errors": []}),
        "fleet/mission.yaml": MISSION,
        "fleet/roster.csv": ROSTER,
        "fleet/places.geojson": json.dumps(places),
    }
    for name, lines in (history | {"fleet/trace": EVENTS + LINKS, "fleet/planted": []}).items():
        files[f"{name}.jsonl"] = "".join(json.dumps(line) + "\n" for line in lines)
    with TemporaryDirectory() as folder:
        Path(folder, "fleet").mkdir()
        for name, text in files.items():
            Path(folder, name).write_text(text)
        judge = Judge(Path(folder))
        judge.judge()
    return set(judge.failures)


def in_every_feed(index: int, **fields: object) -> Callable[[History], None]:
    def corrupt(history: History) -> None:
        for name in "steady", "resumed", "replayed":
            history[f"feed-{name}"][index].update(fields)

    return corrupt


ONE_PIECE = [{"agent": "a", "first": 1, "last": 4}]
CORRUPTIONS: list[tuple[str, str, Callable[[History], object]]] = [
    ("run", "no lookups", lambda h: h["lookups"].clear()),
    ("stored", "a lost event", lambda h: h["evidence"].pop()),
    ("stored", "a repeated event", lambda h: h["evidence"].append(h["evidence"][-1])),
    ("stored", "events out of order", lambda h: h["evidence"].reverse()),
    ("stored", "an altered event", lambda h: h["evidence"][1].update(amount=5)),
    ("stored", "an event absent for a while", lambda h: h["lookups"][0]["lines"].pop()),
    ("copies", "an acknowledgement by one node", lambda h: h["acks"][3].update(at=52_100)),
    ("right", "a false Clear", lambda h: h["final"][0]["lines"][1].update(answer="clear")),
    ("right", "a missed Violation", lambda h: h["final"][0]["lines"].pop(1)),
    ("right proved", "a false Violation", in_every_feed(6, answer="violation", events=[])),
    ("early", "a Clear before the window's end", in_every_feed(6, shown=59_999)),
    ("early", "a Clear during the jam", in_every_feed(3, shown=34_000)),
    ("blockers", "an unnamed blocker", in_every_feed(2, missing=[])),
    ("blockers", "a wrong range", in_every_feed(2, missing=[{"agent": "b", "first": 5}])),
    ("final", "a Clear gone from a poll", lambda h: h["polls"][0]["lines"].pop(0)),
    ("proved", "a collection's piece left out", in_every_feed(1, events=ONE_PIECE)),
    ("proved", "a budget's piece left out", in_every_feed(8, events=ONE_PIECE)),
    (
        "proved",
        "a stay without its end",
        in_every_feed(15, events=[{"agent": agent, "first": 2, "last": 2} for agent in "ab"]),
    ),
    ("prompt", "a late Violation", lambda h: h["feed-steady"][1].update(shown=15_001)),
    (
        "progress",
        "a stall",
        lambda h: [h["feed-steady"][i].update(shown=49_000) for i in (4, 11, 18)],
    ),
    ("feed", "a gap after resuming", lambda h: h["feed-resumed"].pop(2)),
    ("feed", "a repeat", lambda h: h["feed-resumed"].insert(0, h["feed-resumed"][0])),
]


class SelfTest(unittest.TestCase):
    def test_a_right_history_passes(self) -> None:
        self.assertEqual(failed_checks(right_history()), set())

    def test_each_corruption_fails_exactly_its_checks(self) -> None:
        for checks, name, corrupt in CORRUPTIONS:
            with self.subTest(name):
                history = right_history()
                corrupt(history)
                self.assertEqual(failed_checks(history), set(checks.split()))

    def test_only_what_no_violation_names_may_expire(self) -> None:
        for index, script, checks in (
            (3, "retention", set()),
            (3, "faults", {"stored"}),
            (2, "retention", {"stored"}),
        ):
            history = right_history()
            seq = index + 1
            history["evidence"][index] = {"agent": "a", "expired": True, "first": seq, "last": seq}
            self.assertEqual(failed_checks(history, script), checks)

    def test_lines_are_read_once_wherever_chunks_end(self) -> None:
        with TemporaryDirectory() as folder:
            path = Path(folder, "lines")
            path.write_text("1\n22\n4444\n5\n")
            for size in range(1, 8):
                with patch("blackbox.logs.CHUNK_BYTES", size):
                    self.assertEqual(sum(in_chunks(path, list), []), [1, 22, 4444, 5])

    def test_an_empty_history_fails(self) -> None:
        empty: History = {name: [] for name in right_history()}
        self.assertEqual(failed_checks(empty), set(CHECKS) - {"copies"})
