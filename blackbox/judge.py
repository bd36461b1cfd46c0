"""Holds a recorded history against each promise."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from .fleet import NEVER, Event, Fleet, Json, epoch_ms, json_lines
from .rules import Piece, broken_windows, could_reach, pieces_by_place

Cell = tuple[str, str, int]  # A rule, a place and a window's start.
DECIDED = "clear", "violation"
DEADLINE_MS = 5000
RECOVERY_MS = 20_000  # After a fault of several machines, for which no deadline is promised.
CHECKS = {
    "run": "the run was whole, and every fault came under load",
    "stored": "acknowledged events are stored once and unaltered",
    "copies": "one machine alone acknowledges nothing",
    "right": "no false Clear or Violation, and none missed",
    "early": "no verdict before its time, and no Clear while a jammed agent is in reach",
    "blockers": "an Unknown names the jammed agents in reach, and their missing numbers",
    "final": "verdicts are final for every reader",
    "proved": "a Violation's events prove it",
    "prompt": "Violations come within 5 s under one failure at a time",
    "progress": "Clears go on while one machine is out",
    "feed": "the feed resumes with nothing missed or repeated",
}


class Judge:
    """After `judge`, `tried` counts each check's cases and `failures` lists those that failed."""

    def __init__(self, history: Path) -> None:
        self.tried: Counter[str] = Counter()
        self.failures: dict[str, list[str]] = defaultdict(list)
        self.waits: list[tuple[int, int]] = []  # When a Violation was provable, and its wait.
        self.run: Json = json.loads((history / "run.json").read_text())
        self._history = history
        self._fleet = fleet = Fleet(history / "fleet")
        self._pieces = {
            (rule.name, place): pieces
            for rule in fleet.rules.values()
            for place, pieces in pieces_by_place(fleet, rule).items()
        }
        self._broken = {
            (rule, place, window)
            for (rule, place), pieces in self._pieces.items()
            for window in self._broken_by(rule, place, pieces)
        }
        self._acked = {name: [NEVER] * len(agent.log) for name, agent in fleet.agents.items()}
        self._first_shown: dict[Cell, int] = {}
        self._proofs_seen: set[str] = set()
        self._jams = [(n, *jam) for n, agent in fleet.agents.items() for jam in agent.jams]

    def judge(self) -> None:
        self._check_run()
        self._check_acknowledgements()
        self._check_evidence()
        fed = self._check_feeds()
        self._check_polls()
        self._check_clears()
        self._check_waits(fed)
        self._check_progress(fed)
        for check in CHECKS:
            if not self.tried[check]:
                self.failures[check].append("the history has no case of this")

    def _expect(self, check: str, holds: bool, *about: object) -> None:
        self.tried[check] += 1
        if not holds:
            self.failures[check].append(" ".join(map(str, about))[:400])

    def _lines(self, name: str) -> Iterator[Json]:
        path = self._history / f"{name}.jsonl"
        self._expect("run", path.exists() and path.stat().st_size > 0, "nothing in", path.name)
        return json_lines(path) if path.exists() else iter(())

    def _broken_by(self, rule: str, place: str, pieces: list[Piece]) -> set[int]:
        definition = self._fleet.rules[rule]
        return broken_windows(self._fleet, definition, definition.places[place], pieces)

    def _cells(self, record: Json) -> list[Cell]:
        windows = range(epoch_ms(record["from"]), epoch_ms(record["to"]), self._fleet.window)
        return [(record["rule"], record["place"], window) for window in windows]

    def _all_cells(self) -> list[Cell]:
        return [(*place, window) for place in self._pieces for window in self._fleet.windows()]

    def _check_run(self) -> None:
        self._expect("run", not self.run["errors"], self.run["errors"])
        for fault in self.run["faults"]:
            self._expect("run", fault["from"] < self._fleet.ends, "after the load:", fault)
        for planted in json_lines(self._history / "fleet" / "planted.jsonl"):
            cell = planted["rule"], planted["place"], self._fleet.window_of(epoch_ms(planted["at"]))
            self._expect("run", (cell in self._broken) == planted["attack"], "disputed:", planted)

    def _check_acknowledgements(self) -> None:
        for ack in self._lines("acks"):
            times = self._acked[ack["agent"]]
            self._expect("stored", ack["last"] <= len(times), "never recorded:", ack)
            for i in range(ack["first"] - 1, min(ack["last"], len(times))):
                times[i] = min(times[i], ack["at"])
        for fault in self.run["faults"]:
            if len(fault["nodes"]) != 2:
                continue
            for name, agent in self._fleet.agents.items():
                for event, acked in zip(agent.log, self._acked[name], strict=True):
                    if fault["from"] < event.t < fault["to"]:
                        self._expect("copies", acked >= fault["to"], name, event, acked)

    def _check_evidence(self) -> None:
        stored: dict[str, list[int]] = defaultdict(list)
        for line in self._lines("evidence"):
            self._check_event(line)
            stored[line["agent"]].append(line["seq"])
        for name, acked in self._acked.items():
            self._expect("stored", NEVER not in acked, name, "has unacknowledged events")
            whole = list(range(1, len(acked) + 1))
            self._expect("stored", stored[name] == whole, name, "has lost or repeated events")
        for lookup in self._lines("lookups"):
            for line in lookup["lines"]:
                self._check_event(line)
            if lookup["exit"] != 4:
                acked = self._acked[lookup["agent"]]
                owed = {seq for seq, at in enumerate(acked, 1) if at < lookup["began"]}
                absent = sorted(owed - {line["seq"] for line in lookup["lines"]})
                self._expect("stored", not absent, lookup["agent"], lookup["began"], absent)

    def _check_event(self, line: Json) -> None:
        recorded = self._fleet.agents[line["agent"]].log[line["seq"] - 1 : line["seq"]]
        self._expect("stored", recorded == [Event.parse(line)], "altered:", line)

    def _check_feeds(self) -> dict[Cell, int]:
        """Returns when the steady reader had each verdict."""
        steady, fed = self._read_feed("steady")
        for cell in self._all_cells():
            self._expect("feed", cell in fed, "never decided in the feed:", cell)
        for name in "resumed", "replayed":
            other, _ = self._read_feed(name)
            for place in steady.keys() | other.keys():
                self._expect("feed", steady[place] == other[place], name, "differs at", place)
        return fed

    def _read_feed(self, name: str) -> tuple[dict[tuple[str, str], list[int]], dict[Cell, int]]:
        digests = defaultdict(list)
        decided: dict[Cell, int] = {}
        for record in self._lines(f"feed-{name}"):
            shown = record.pop("shown")
            del record["cursor"]
            digests[record["rule"], record["place"]].append(hash(json.dumps(record)))
            for cell in self._check_record(record, shown):
                if record["answer"] in DECIDED:
                    decided.setdefault(cell, shown)
                else:
                    self._expect("final", cell not in decided, name, "reopened", cell, shown)
        return digests, decided

    def _check_polls(self) -> None:
        for poll in self._lines("polls"):
            self._expect("run", poll["exit"] in (0, 4), "verdicts exited", poll["exit"])
            answered = self._read_answer(poll)
            if poll["exit"] == 4 and not poll["lines"]:
                continue
            for cell, shown in self._first_shown.items():
                if shown < poll["began"] and cell[2] < poll["to"]:
                    self._expect("final", cell in answered, cell, "reopened at", poll["began"])
        for final in self._lines("final"):
            answered = self._read_answer(final)
            self._expect("right", final["exit"] == 0, "the last query exited", final["exit"])
            for cell in self._all_cells():
                self._expect("right", cell in answered, "undecided at the end:", cell)
            for record in final["lines"]:
                self._expect("right", record.get("evidence") == "complete", "at the end:", record)

    def _read_answer(self, poll: Json) -> set[Cell]:
        """Returns the cells that are decided, or that the command's exit code owns up to."""
        answered = set()
        for record in poll["lines"]:
            cells = self._check_record(record, poll["shown"])
            if record["answer"] in DECIDED or (record["answer"], poll["exit"]) == (
                "unavailable",
                4,
            ):
                answered.update(cells)
        return answered

    def _check_record(self, record: Json, shown: int) -> list[Cell]:
        answer = record["answer"]
        if record["rule"] == "limits":
            self._expect("right", answer != "violation", "an honest agent is accused:", record)
            return []
        cells = self._cells(record)
        if answer == "unknown":
            self._check_blockers(record, cells[-1], shown)
        if answer == "violation":
            self._check_proof(record, cells)
        if answer in DECIDED:
            self._expect("right", not record.get("contradicted"), record)
            for cell in cells:
                self._expect(
                    "right", (cell in self._broken) == (answer == "violation"), answer, cell
                )
                self._first_shown[cell] = min(shown, self._first_shown.get(cell, NEVER))
        return cells

    def _jammed_in_reach(self, cell: Cell, shown: int) -> Iterator[tuple[str, int]]:
        """The agents whose marker for this window cannot have left by `shown`, and since when."""
        fleet = self._fleet
        rule = fleet.rules[cell[0]]
        place, end = rule.places[cell[1]], cell[2] + fleet.window
        for name, jam, back in self._jams:
            agent = fleet.agents[name]
            if jam < end and shown < back and could_reach(fleet, agent, jam, rule, place, end):
                yield name, jam

    def _check_blockers(self, record: Json, last: Cell, shown: int) -> None:
        for name, jam in self._jammed_in_reach(last, shown):
            sent = bisect_left(self._fleet.agents[name].log, jam + 1, key=lambda event: event.t)
            is_named = any(
                entry["agent"] == name and entry["first"] <= sent + 1 for entry in record["missing"]
            )
            self._expect("blockers", is_named, last, "at", shown, "omits", name, "from", sent + 1)

    def _check_proof(self, record: Json, cells: list[Cell]) -> None:
        key = json.dumps([cells, record["events"]])
        if key in self._proofs_seen:
            return
        self._proofs_seen.add(key)
        named: dict[str, set[int]] = defaultdict(set)
        for run in record["events"]:
            self._expect("proved", run["last"] <= len(self._acked[run["agent"]]), "no such", run)
            named[run["agent"]].update(range(run["first"], run["last"] + 1))
        rule, place = record["rule"], record["place"]
        pieces = [
            piece
            for piece in self._pieces[rule, place]
            if piece.first in named[piece.agent] and piece.last in named[piece.agent]
        ]
        proved = self._broken_by(rule, place, pieces)
        for cell in cells:
            self._expect("proved", cell[2] in proved, cell, record["events"])

    def _check_clears(self) -> None:
        for cell, shown in self._first_shown.items():
            if cell in self._broken:
                self._expect("early", shown >= cell[2], cell, "is a Violation at", shown)
            else:
                jammed = list(self._jammed_in_reach(cell, shown))
                is_due = shown >= cell[2] + self._fleet.window and not jammed
                self._expect("early", is_due, cell, "is Clear at", shown, jammed)

    def _check_waits(self, fed: dict[Cell, int]) -> None:
        outages = [
            range(fault["from"] - DEADLINE_MS, fault["to"] + RECOVERY_MS)
            for fault in self.run["faults"]
            if len(fault["nodes"]) > 1
        ]
        for cell in sorted(self._broken):
            due = self._provable_at(cell)
            if self.run["live_from"] <= due < NEVER and not any(due in span for span in outages):
                wait = fed.get(cell, NEVER) - due
                self.waits.append((due, wait))
                self._expect("prompt", wait <= DEADLINE_MS, cell, "due", due, "took", wait, "ms")

    def _provable_at(self, cell: Cell) -> int:
        rule, place, window = cell
        timed = sorted(
            (max(self._received(p.agent, p.first), self._received(p.agent, p.last)), p)
            for p in self._pieces[rule, place]
            if p.start < window + self._fleet.window and p.end > window and not p.needs_marker
        )
        pieces = [piece for _, piece in timed]
        last = bisect_left(
            range(len(pieces)),
            True,
            key=lambda i: window in self._broken_by(rule, place, pieces[: i + 1]),
        )
        return max(window, timed[last][0]) if last < len(pieces) else NEVER

    def _received(self, name: str, seq: int) -> int:
        """An event's own time if its link stayed up, so that a stalled cluster excuses nothing."""
        agent = self._fleet.agents[name]
        t = agent.log[seq - 1].t
        is_held = any(jam - DEADLINE_MS <= t < back for jam, back in agent.jams)
        return self._acked[name][seq - 1] if is_held else t

    def _check_progress(self, fed: dict[Cell, int]) -> None:
        for fault in self.run["faults"]:
            if len(fault["nodes"]) == 1 and fault["to"] - fault["from"] > self._fleet.window:
                clears = any(
                    fault["from"] <= cell[2] + self._fleet.window and shown <= fault["to"]
                    for cell, shown in fed.items()
                    if cell not in self._broken
                )
                self._expect("progress", clears, "no new Clear during", fault)
