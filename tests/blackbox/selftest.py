"""Shows that the checker passes a right history, and fails corrupted and empty ones."""

import json
import unittest
from collections.abc import Callable
from copy import deepcopy
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from .judge import FEEDS, Judge
from .logs import Json, in_chunks
from .tally import INCOMPLETE, LATE, WRONG, Tally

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


def failed_checks(
    history: History, script: str = "faults", mission: str = MISSION, events: list[Json] = EVENTS
) -> set[str]:
    faults = [
        {"kind": "kill", "nodes": ["n1"], "from": 36_000, "to": 48_000},
        {"kind": "pause", "nodes": ["n1", "n2"], "from": 51_000, "to": 53_000},
    ]
    places = {"features": [{"id": "p", "properties": {}, "geometry": SQUARE}]}
    run = {"script": script, "live_from": 0, "faults": faults, "errors": []}
    files = {
        "run.json": json.dumps(run | {"revocations": history.get("revocations", [])}),
        "fleet/mission.yaml": mission,
        "fleet/roster.csv": ROSTER,
        "fleet/places.geojson": json.dumps(places),
    }
    for name, lines in (history | {"fleet/trace": events + LINKS, "fleet/planted": []}).items():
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
    ("run", "a fault before the load", lambda h: [ack.update(at=54_000) for ack in h["acks"]]),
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
                with patch("tests.blackbox.logs.CHUNK_BYTES", size):
                    self.assertEqual(sum(in_chunks(path, list), []), [1, 22, 4444, 5])

    def test_an_empty_history_fails(self) -> None:
        empty: History = {name: [] for name in right_history()}
        self.assertEqual(failed_checks(empty), {"run", "stored", "feed", "prompt", "progress"})

    def test_a_wrong_answer_outranks_a_broken_run_and_lateness(self) -> None:
        tally = Tally()
        for check, code in ("prompt", LATE), ("run", INCOMPLETE), ("tolerant", WRONG):
            tally.expect(check, False)
            self.assertEqual(tally.exit_code(), code)


class RevocationTest(unittest.TestCase):
    """The key is revoked at 15 s, a node restarts at 18 s, and the new key signs at 33 s."""

    def failed_checks(self, clear_at: int | None = 33_500, welcomed_at: int = 14_000) -> set[str]:
        history = right_history()
        times = {"revoked": 15_000, "restarted": 18_000, "renewed": 33_000}
        history["revocations"] = [{"place": "p", "welcomed": [welcomed_at], **times}]
        history["feed-steady"].append(verdict("guard", 0, "clear", 10_500))
        if clear_at:
            history["feed-steady"].append(verdict("guard", 10, "clear", clear_at))
        return failed_checks(history, "keys")

    def test_a_right_history_passes(self) -> None:
        self.assertEqual(self.failed_checks(), set())

    def test_a_clear_by_the_old_key_fails(self) -> None:
        self.assertEqual(self.failed_checks(clear_at=20_500), {"revoked"})

    def test_no_clear_by_the_new_key_fails(self) -> None:
        self.assertEqual(self.failed_checks(clear_at=None), {"revoked"})

    def test_a_restarted_node_that_takes_the_old_key_fails(self) -> None:
        self.assertEqual(self.failed_checks(welcomed_at=18_001), {"revoked"})

    def test_a_run_with_no_revocation_fails(self) -> None:
        self.assertEqual(failed_checks(right_history(), "keys"), {"run"})


class ToleranceTest(unittest.TestCase):
    """Both agents stand 45 m outside the place, with a fix every 100 ms, but for each case's."""

    MISSION = MISSION.replace(
        "roster:", "tolerance:\n clock: 250ms\n fix: 5m\n silence: 3s\nroster:"
    )
    INSIDE, NEAR, BESIDE, FAR = 1.0001, 0.99997, 0.9999, 0.9996  # 3 m, 11 m and 45 m outside.
    COLLECT, EMIT = {"type": "collect", "site": "p"}, {"type": "emit", "amount": 5}
    # The rule, and what each agent does when. Each is too close in the window from 10 s.
    CLOSE: list[tuple[str, dict[int, Json], dict[int, Json]]] = [
        ("site", {2000: COLLECT | {"kind": "x"}}, {12_400: COLLECT | {"kind": "y"}}),
        ("zone", {12_000: EMIT | {"lon": INSIDE}}, {14_000: EMIT | {"lon": NEAR}}),
        ("zone", {11_900: EMIT | {"lon": INSIDE}}, {16_100: EMIT | {"lon": INSIDE}}),
        ("cell", {12_000: {"lon": INSIDE}}, {12_000: {"lon": NEAR}}),
        ("cell", {12_000: {"lon": INSIDE}}, {12_400: {"lon": INSIDE}}),
        (
            "cell",
            {12_500: {"lon": INSIDE}},
            {t: {} for t in range(12_100, 13_000, 100)}
            | {12_000: {"lon": BESIDE}, 13_000: {"lon": BESIDE}},
        ),
    ]

    def failed_checks(self, a: dict[int, Json], b: dict[int, Json], lost: str | None) -> set[str]:
        """An empty change leaves that fix out. Only the rule `lost` is shown as too close."""
        events: list[Json] = []
        for agent, changes in ("a", a), ("b", b):
            fix = {"agent": agent, "type": "position", "lat": 1.0005, "lon": self.FAR}
            times = [t for t in range(0, 60_000, 100) if changes.get(t) != {}]
            events += [
                fix | {"seq": i, "t": t} | changes.get(t, {}) for i, t in enumerate(times, 1)
            ]
        records = [verdict(rule, s, "clear", 70_000) for rule in PROOFS for s in range(0, 60, 10)]
        if lost:
            missing = [{"agent": "a", "first": 1, "cause": "too_close"}]
            doubt = {"answer": "unknown", "evidence": "lost", "missing": missing}
            records[records.index(verdict(lost, 10, "clear", 70_000))].update(doubt)
        history = right_history() | {f"feed-{name}": records for name in FEEDS}
        history |= {"polls": [], "final": [{"shown": 70_000, "exit": 0, "lines": records}]}
        return failed_checks(history, "faults", self.MISSION, events) & {"right", "tolerant"}

    def test_what_is_too_close_must_be_shown_so(self) -> None:
        for rule, a, b in self.CLOSE:
            with self.subTest(rule, b=b):
                self.assertEqual(self.failed_checks(a, b, lost=rule), set())
                self.assertEqual(self.failed_checks(a, b, lost=None), {"tolerant"})

    def test_what_has_room_must_be_clear(self) -> None:
        for rule, a, _ in self.CLOSE:
            with self.subTest(rule):
                self.assertEqual(self.failed_checks(a, {}, lost=None), set())
                self.assertEqual(self.failed_checks(a, {}, lost=rule), {"tolerant"})

    def test_a_breach_must_not_be_shown_as_too_close(self) -> None:
        inside = {12_000: {"lon": self.INSIDE}}
        self.assertEqual(self.failed_checks(inside, inside, lost="cell"), {"right"})
