"""Holds all that every side was told about one place against the trace."""

import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from ..fleet import NEVER, Fleet, Place, Rule, epoch_ms
from ..logs import Json
from ..place import DEADLINE_MS, DECIDED, is_settled
from ..rules import Jam, Piece, Seqs, broken_windows, jams_in_reach, pieces_of
from ..tally import Tally
from ..tolerance import at_most, surely
from .pages import PlacePages
from .weather import Weather


class Truth(NamedTuple):
    """Deadlines count from `live_from`. `acked` has the time of each event's acknowledgement."""

    fleet: Fleet
    jams: list[Jam]
    acked: Mapping[str, Sequence[int]]
    weather: Weather
    live_from: int
    routes: Sequence[str] = ()

    def received(self, name: str, seq: int) -> int:
        """An event's own time if its link stayed up, so that a stalled cluster excuses nothing."""
        agent = self.fleet.agents[name]
        t = agent.log.times[seq - 1]
        is_held = any(jam - DEADLINE_MS <= t < back + DEADLINE_MS for jam, back in agent.jams)
        return self.acked[name][seq - 1] if is_held else t


class SharedPlace:
    def __init__(self, truth: Truth, rule: Rule, place: Place, near: Seqs, tally: Tally) -> None:
        fleet = truth.fleet
        self.waits: list[tuple[str, int]] = []  # The kind of each Violation's wait, and its length.
        self._truth, self._rule, self._place, self._tally = truth, rule, place, tally
        self._pieces = pieces_of(fleet, rule, place, near)
        self._broken = self._broken_by(self._pieces)
        self._doubtful = self._broken_by(surely(fleet, rule, place, near))
        self._may_be_doubted = self._broken_by(at_most(fleet, rule, place, near))
        # The world's spots are far apart, so an agent's range holds all of a place or none.
        self._near = {n for n, a in fleet.agents.items() if place.metres_from(a.home) < a.range}
        self._sides = {fleet.agents[name].region for name in self._near} | {place.region}
        jams = [jam for jam in truth.jams if jam.agent in self._near]
        self._jams = list(jams_in_reach(fleet, jams, rule, place))
        self._decided: dict[str, dict[int, int]] = defaultdict(dict)  # By side or reader: when.
        self._cleared: dict[str, dict[int, int]] = defaultdict(dict)
        self._proved_by: dict[str, set[int]] = {}

    def judge(
        self, feeds: dict[str, list[Json]], polls: list[Json], pages: list[Json], resets: list[Json]
    ) -> None:
        """Each feed, and each query's `lines`, holds only this place's records."""
        for reader, records in feeds.items():
            self._read_feed(reader, records)
        for poll in polls:
            for record in poll["lines"]:
                self._check_record(record, poll["side"], poll["shown"])
        for poll in polls:
            self._check_answer(poll)
        for side in self._sides:
            self._check_waits(side, [page for page in pages if page["side"] == side])
        for page in pages:
            is_true = (
                epoch_ms(page["from"]) in self._broken if "from" in page else bool(self._broken)
            )
            self._expect("paged", page["kind"] == "breach" and is_true, "a false page:", page)
        truth, owner = self._truth, self._place.region
        owed = PlacePages(owner, feeds[f"own {owner}"], truth.weather, self._expect)
        for route in truth.routes:
            got = sorted(
                (page for page in pages + resets if page["side"] == route),
                key=lambda page: page["shown"],
            )
            owed.judge(route, got, truth.fleet.window, truth.fleet.ends)
        self._check_progress()

    def _expect(self, check: str, holds: bool, *about: object) -> None:
        subject = f"{self._rule.name} {self._place.name} of {self._place.region}"
        self._tally.expect(check, holds, subject, *about)

    def _broken_by(self, pieces: list[Piece]) -> set[int]:
        return broken_windows(self._truth.fleet, self._rule, self._place, pieces)

    def _windows(self, record: Json) -> range:
        return range(epoch_ms(record["from"]), epoch_ms(record["to"]), self._truth.fleet.window)

    def _home(self, agent: str) -> str:
        return self._truth.fleet.agents[agent].region

    def _read_feed(self, reader: str, records: list[Json]) -> None:
        decided, settled = self._decided[reader], set()
        for record in records:
            self._check_record(record, record["side"], record["shown"])
            for window in self._windows(record):
                if is_settled(record):
                    settled.add(window)
                if record["answer"] in DECIDED:
                    decided.setdefault(window, record["shown"])
                elif record["answer"] == "unknown":
                    self._expect("final", window not in decided, window, "reopened:", record)
        if not reader.startswith("own") or reader.split()[1] in self._sides:
            for window in self._truth.fleet.windows():
                is_told = window in (decided if window in self._broken else settled)
                self._expect("feed", is_told, window, "is never decided for", reader)

    def _check_answer(self, poll: Json) -> None:
        asked = poll["node"], poll.get("region", "whole"), "at", poll["began"]
        records = {w: record for record in poll["lines"] for w in self._windows(record)}
        told = sum(len(self._windows(record)) for record in poll["lines"])
        self._expect("covered", told == len(records), "has two answers from", *asked)
        is_in_scope = poll.get("region", self._place.region) in self._sides
        for window in self._truth.fleet.windows():
            if is_in_scope and poll.get("from", 0) <= window < poll.get("to", NEVER):
                self._expect("covered", window in records, window, "is left out by", *asked)
        for window, record in records.items():
            if self._decided[poll["side"]].get(window, NEVER) < poll["began"]:
                self._expect("final", record["answer"] != "unknown", window, "reopened by", *asked)
            if poll["last"]:
                is_over = is_settled(record) and record.get("evidence") in ("complete", "lost")
                causes = {entry["cause"] for entry in record.get("missing", ())}
                self._expect("right", is_over and causes <= {"too_close"}, *asked, "ends", record)

    def _check_record(self, record: Json, side: str, shown: int) -> None:
        answer, windows = record["answer"], self._windows(record)
        if answer == "unknown":
            self._check_unknown(record, side, shown)
        if answer not in DECIDED:
            return
        self._expect("right", not record.get("contradicted"), record)
        for window in windows:
            if answer == "clear":
                if self._cleared[side].get(window, NEVER) <= shown:
                    continue  # Most are repeats, and a later one can fail no further check.
                self._cleared[side][window] = shown
            about = window, "is", answer, "for", side, "at", shown
            self._decided[side][window] = min(shown, self._decided[side].get(window, NEVER))
            self._expect("right", (window in self._broken) == (answer == "violation"), *about)
            if answer == "violation":
                self._expect("early", shown >= window, *about)
                self._expect("proved", window in self._proves(record["events"]), *about, record)
            else:
                unheard = self._unheard(window, shown)
                is_due = shown >= window + windows.step and not unheard
                self._expect("early", is_due, *about, "without", unheard)
                self._expect("tolerant", window not in self._doubtful, *about)

    def _check_unknown(self, record: Json, side: str, shown: int) -> None:
        windows, missing = self._windows(record), record.get("missing", ())
        self._expect("blockers", bool(missing or record.get("awaits")), "awaits nobody:", record)
        if side == self._place.region and not record.get("awaits"):
            omitted = self._unheard(windows[-1], shown) - {entry["agent"] for entry in missing}
            self._expect("blockers", not omitted, windows[-1], "at", shown, "omits", omitted)
        if is_settled(record):
            for window in windows:
                self._expect("right", window not in self._broken, window, "is broken:", record)
                self._expect("tolerant", window in self._may_be_doubted, window, "is doubted")

    def _unheard(self, window: int, shown: int) -> set[str]:
        """The agents, surely in reach, whose marker cannot have come to the owner by `shown`."""
        fleet, weather = self._truth.fleet, self._truth.weather
        end = window + fleet.window
        unheard = {jam.agent for reached, jam in self._jams if reached < end and shown < jam.back}
        for name in self._near:
            if weather.is_barred(self._home(name), self._place.region, end, shown):
                log = fleet.agents[name].log
                _, x, y, _ = log.row(bisect_left(log.times, end))
                # Its reach holds wherever it really was.
                if self._place.metres_from((x, y)) < fleet.position_error:
                    unheard.add(name)
        return unheard

    def _proves(self, events: list[Json]) -> set[int]:
        key = json.dumps(events)
        if key not in self._proved_by:
            named = {(r["agent"], n) for r in events for n in range(r["first"], r["last"] + 1)}
            self._proved_by[key] = self._broken_by(
                [p for p in self._pieces if {(p.agent, p.first), (p.agent, p.last)} <= named]
            )
        return self._proved_by[key]

    def _provable_at(self, window: int, arrival: Callable[[str, int], int]) -> int:
        """`arrival` gives the time at which a piece is here, from its region and its time there."""
        timed = sorted(
            (arrival(self._home(p.agent), self._truth.received(p.agent, p.last)), p)
            for p in self._pieces
            if p.start < window + self._truth.fleet.window and p.end > window and not p.needs_marker
        )
        for count, (t, _) in enumerate(timed, 1):
            if window in self._broken_by([piece for _, piece in timed[:count]]):
                return max(t, window)
        return NEVER

    def _provable_by_owner(self, window: int) -> int:
        """The events behind a total cross only once the budget is seen to be broken."""
        arrival, owner = self._truth.weather.arrival, self._place.region
        seen = self._provable_at(window, lambda home, t: arrival(home, owner, t))
        if self._rule.type != "budget" or seen == NEVER:
            return seen
        return self._provable_at(window, lambda home, t: arrival(home, owner, max(t, seen)))

    def _check_waits(self, side: str, pages: list[Json]) -> None:
        """A side shows what its own pieces prove, and what the owner has proved and can tell it."""
        arrival, owner = self._truth.weather.arrival, self._place.region
        first_to_page = NEVER
        for window in self._broken:
            alone = self._provable_at(window, lambda home, t: t if home == side else NEVER)
            joint = self._provable_by_owner(window)
            alone, joint = arrival(side, side, alone), arrival(owner, side, joint)
            due = max(min(alone, joint), self._truth.live_from)
            kind = "its own pieces" if alone <= joint else "pieces from across a border"
            for reader in f"own {side}", f"whole {side}":
                wait = self._decided[reader].get(window, NEVER) - due
                self._expect("prompt", wait <= DEADLINE_MS, window, reader, kind, due, "took", wait)
                if wait >= 0:
                    self.waits.append((kind, wait))
            first_to_page = min(first_to_page, joint if side == owner else alone)
        if first_to_page < NEVER:
            due = max(first_to_page, self._truth.live_from)
            self._expect("paged", bool(pages), "is never paged in", side, "though due at", due)
            if pages:
                wait = pages[0]["shown"] - due
                self._expect("prompt", wait <= DEADLINE_MS, "the page in", side, due, "took", wait)

    def _check_progress(self) -> None:
        """The owner says Clear soon after all agents in range could have sent it their markers."""
        fleet, owner = self._truth.fleet, self._place.region
        for window in set(fleet.windows()) - self._may_be_doubted:
            due = end = max(window + fleet.window, self._truth.live_from)
            for name in self._near:
                backs = [back for jam, back in fleet.agents[name].jams if jam - DEADLINE_MS <= end]
                sent = max([end, *(back + DEADLINE_MS for back in backs)])
                due = max(due, self._truth.weather.arrival(self._home(name), owner, sent))
            due = self._truth.weather.arrival(owner, owner, due)
            wait = self._decided[f"own {owner}"].get(window, NEVER) - due
            self._expect("progress", wait <= 2 * DEADLINE_MS, window, "due", due, "took", wait)
