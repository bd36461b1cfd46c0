"""Holds all that readers were told about one place against the trace."""

import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from .fleet import NEVER, Fleet, Place, Rule, epoch_ms
from .logs import Json
from .rules import Jam, Piece, Seqs, broken_windows, jams_in_reach, pieces_of
from .tally import Tally
from .tolerance import at_most, surely

DECIDED = "clear", "violation"
DEADLINE_MS = 5000


def is_settled(record: Json) -> bool:
    """Nothing more is awaited. The generated fleets lose nothing, so `lost` means too close."""
    return record["answer"] in DECIDED or record.get("evidence") == "lost"


class Outcome(NamedTuple):
    """Windows are named by their starts."""

    tally: Tally
    broken: set[int]
    fed: dict[int, int]  # When the steady reader had each window's verdict.
    provable: dict[int, int]  # When all pieces of each Violation had been received.
    blocked_until: dict[int, int]  # When the last agent that surely blocks each window returns.


class PlaceJudge:
    def __init__(
        self,
        fleet: Fleet,
        rule: Rule,
        place: Place,
        near: Seqs,
        jams: list[Jam],
        acked: Mapping[str, Sequence[int]],
    ) -> None:
        self._fleet = fleet
        self._rule = rule
        self._place = place
        self._pieces = pieces_of(fleet, rule, place, near)
        self._jams = list(jams_in_reach(fleet, jams, rule, place))
        self._acked = acked
        self._broken = self._broken_by(self._pieces)
        self._doubtful: set[int] = set()
        self._may_be_doubted: set[int] = set()
        if fleet.is_tolerant:
            self._doubtful = self._broken_by(surely(fleet, rule, place, near)) - self._broken
            self._may_be_doubted = self._broken_by(at_most(fleet, rule, place, near))
        self._tally = Tally()
        self._first_shown: dict[int, int] = {}
        self._proved_by: dict[str, set[int]] = {}

    def judge(self, feeds: dict[str, list[Json]], polls: list[Json], finals: list[Json]) -> Outcome:
        """Each feed, and each query's `lines`, holds only this place's records."""
        fed = {name: self._read_feed(name, records) for name, records in feeds.items()}["steady"]
        for window in self._fleet.windows():
            self._expect("feed", window in fed, window, "is never decided in the feed")
        told = {name: [r | {"shown": 0, "cursor": ""} for r in feeds[name]] for name in feeds}
        for name in told.keys() - {"steady"}:
            self._expect("feed", told[name] == told["steady"], "differs in", name)
        for poll in polls:
            answered = self._read_answer(poll, lambda record: record["answer"] in DECIDED)
            for window, shown in self._first_shown.items():
                if shown < poll["began"] and window < poll["to"]:
                    self._expect("final", window in answered, window, "reopened at", poll["began"])
        for final in finals:
            answered = self._read_answer(final, is_settled)
            for window in self._fleet.windows():
                self._expect("right", window in answered, window, "is undecided at the end")
        self._check_times()
        provable = {window: self._provable_at(window) for window in sorted(self._broken)}
        blocked_until = {
            window: max((jam.back for jam in self._jammed_in_reach(window, window)), default=0)
            for window in self._fleet.windows()
        }
        return Outcome(self._tally, self._broken, fed, provable, blocked_until)

    def _expect(self, check: str, holds: bool, *about: object) -> None:
        self._tally.expect(check, holds, self._rule.name, self._place.name, *about)

    def _broken_by(self, pieces: list[Piece]) -> set[int]:
        return broken_windows(self._fleet, self._rule, self._place, pieces)

    def _read_feed(self, name: str, records: list[Json]) -> dict[int, int]:
        settled: dict[int, int] = {}
        decided: set[int] = set()
        for record in records:
            shown = record["shown"]
            for window in self._check_record(record, shown):
                if is_settled(record):
                    settled.setdefault(window, shown)
                if record["answer"] in DECIDED:
                    decided.add(window)
                else:
                    self._expect("final", window not in decided, window, "reopened in", name, shown)
        return settled

    def _read_answer(self, poll: Json, counts: Callable[[Json], bool]) -> set[int]:
        """Returns the windows whose records count, or that the command's exit code owns up to."""
        answered: set[int] = set()
        for record in poll["lines"]:
            windows = self._check_record(record, poll["shown"])
            is_owned_up_to = record["answer"] == "unavailable" and poll["exit"] == 4
            if counts(record) or is_owned_up_to:
                answered.update(windows)
        return answered

    def _check_record(self, record: Json, shown: int) -> range:
        answer = record["answer"]
        windows = range(epoch_ms(record["from"]), epoch_ms(record["to"]), self._fleet.window)
        if answer == "unknown":
            self._check_blockers(record, windows[-1], shown)
            if is_settled(record):
                self._check_doubt(record, windows)
        if answer == "violation":
            proved = self._windows_proved_by(record["events"])
            for window in windows:
                self._expect("proved", window in proved, window, record["events"])
        if answer in DECIDED:
            self._expect("right", not record.get("contradicted"), record)
            for window in windows:
                is_right = (window in self._broken) == (answer == "violation")
                self._expect("right", is_right, window, "is shown as", answer, "at", shown)
                self._first_shown[window] = min(shown, self._first_shown.get(window, NEVER))
                if answer == "clear" and self._fleet.is_tolerant:
                    self._expect("tolerant", window not in self._doubtful, window, "is Clear")
        return windows

    def _check_doubt(self, record: Json, windows: range) -> None:
        causes = {entry.get("cause") for entry in record["missing"]}
        self._expect("tolerant", causes == {"too_close"}, record["from"], "is lost by", causes)
        for window in windows:
            self._expect("right", window not in self._broken, window, "is broken, not too close")
            self._expect("tolerant", window in self._may_be_doubted, window, "is not too close")

    def _jammed_in_reach(self, window: int, shown: int) -> Iterator[Jam]:
        """The agents whose marker for this window cannot have left by `shown`."""
        end = window + self._fleet.window
        return (jam for reached, jam in self._jams if reached < end and shown < jam.back)

    def _check_blockers(self, record: Json, window: int, shown: int) -> None:
        first_named: dict[str, int] = {}
        for entry in record["missing"]:
            if entry.get("cause") != "too_close":
                agent = entry["agent"]
                first_named[agent] = min(entry["first"], first_named.get(agent, NEVER))
        for jam in self._jammed_in_reach(window, shown):
            is_named = first_named.get(jam.agent, NEVER) <= jam.first_unsent
            self._expect("blockers", is_named, window, "at", shown, "omits", jam)

    def _windows_proved_by(self, events: list[Json]) -> set[int]:
        key = json.dumps(events)
        if key not in self._proved_by:
            named: dict[str, set[int]] = defaultdict(set)
            for run in events:
                exists = run["last"] <= len(self._acked[run["agent"]])
                self._expect("proved", exists, "no such", run)
                named[run["agent"]].update(range(run["first"], run["last"] + 1))
            self._proved_by[key] = self._broken_by(
                [p for p in self._pieces if p.first in named[p.agent] and p.last in named[p.agent]]
            )
        return self._proved_by[key]

    def _check_times(self) -> None:
        for window, shown in self._first_shown.items():
            if window in self._broken:
                self._expect("early", shown >= window, window, "is a Violation at", shown)
            else:
                jammed = list(self._jammed_in_reach(window, shown))
                is_due = shown >= window + self._fleet.window and not jammed
                self._expect("early", is_due, window, "is Clear at", shown, jammed)

    def _provable_at(self, window: int) -> int:
        timed = sorted(
            (max(self._received(p.agent, p.first), self._received(p.agent, p.last)), p)
            for p in self._pieces
            if p.start < window + self._fleet.window and p.end > window and not p.needs_marker
        )
        pieces = [piece for _, piece in timed]
        before = bisect_left(timed, window, key=lambda entry: entry[0])
        if window in self._broken_by(pieces[:before]):
            return window
        last = bisect_left(
            range(len(pieces)),
            True,
            lo=before,
            key=lambda i: window in self._broken_by(pieces[: i + 1]),
        )
        return timed[last][0] if last < len(pieces) else NEVER

    def _received(self, name: str, seq: int) -> int:
        """An event's own time if its link stayed up, so that a stalled cluster excuses nothing."""
        agent = self._fleet.agents[name]
        t = agent.log.times[seq - 1]
        for jam, back in agent.jams:
            if jam - DEADLINE_MS <= t < back:
                return self._acked[name][seq - 1]
        return t
