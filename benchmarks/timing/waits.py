"""Cuts each live wait into phases, by following the piece of evidence that came last."""

import csv
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from .stamps import MARKER, URGENT_EVENTS, Stamp, Stamps, Step, Violation, name_of_place

# Each phase ends at a stamp. A phase whose stamp is missing is counted with the next.
PHASES = {
    "played": "until the generator gives the agent the event",
    "spool": "batching on the agent, and its sync",
    "link": "until a replica reads the frame",
    "copies": "two synced copies",
    "fold": "folding, and the outbox",
    "report": "until the leader reads the fact",
    "ask": "asking the squads for the events behind a total",
    "decide": "the leader's queue, and deciding",
    "commit": "the rest of the entry, and Raft",
    "feed": "the ledger, the feed and the reader",
}
WINDOW_MS = 10_000
AFTER_FAULT_MS = 10_000

# A window's start is decided early: WindowStarts.LEAD_MS, and the clock's rounding.
EARLY_MS = 11


class Wait(NamedTuple):
    provable_ms: int
    ms: float
    first: bool
    place: str
    note: str
    phases: dict[str, float]

    def longest_phase(self) -> str:
        return max(self.phases, key=self.phases.__getitem__)


def quantile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def read_waits(path: Path, stamps: Stamps) -> list[Wait]:
    """Leaves out places that regions share, since the way across a border has no stamps."""
    with path.open() as file:
        rows = [row for row in csv.DictReader(file) if row["border"] == "false"]
    return [cut(row, stamps) for row in rows if row["kind"] == "live"]


def cut(row: dict[str, str], stamps: Stamps) -> Wait:
    provable_ms, wait_ms = int(row["provable_ms"]), float(row["wait_ms"])
    shown_ms = provable_ms + wait_ms
    place = name_of_place(row["rule"], row["place"])
    ends, note = {"feed": shown_ms}, "untraced"
    violation = shown_record(stamps, place, provable_ms, shown_ms)
    if violation:
        note = follow(stamps, place, violation, provable_ms, ends)
    if row["jam"] == "true":
        note += ", jam"
    at_ms, phases = float(provable_ms), {}
    for phase in PHASES:
        phases[phase] = max(0, min(ends.get(phase, 0), shown_ms) - at_ms)
        at_ms += phases[phase]
    return Wait(provable_ms, wait_ms, row["first"] == "true", row["place"], note, phases)


def committed_ms(stamps: Stamps, violation: Violation) -> float | None:
    """When the member that had decided it learned of the commit."""
    found = (stamps.commits.get((one.pid, one.first, one.last)) for one in violation.proposed)
    return next(found, None)


def shown_record(stamps: Stamps, place: int, provable_ms: int, shown_ms: float) -> Violation | None:
    """The place's earliest record that is about the time when it became provable."""
    found = [
        one
        for one in stamps.violations.get(place, [])
        if provable_ms - EARLY_MS <= one.decided.ms <= shown_ms and one.decided.first <= provable_ms
    ]
    # A record of a leader that died before its commit is of no account if there is another.
    return min(
        found,
        key=lambda one: (
            one.decided.last < provable_ms,
            committed_ms(stamps, one) is None,
            one.decided.ms,
        ),
        default=None,
    )


def follow(
    stamps: Stamps, place: int, violation: Violation, provable_ms: int, ends: dict[str, float]
) -> str:
    """Fills in when each phase ended, and says what the record had waited for."""
    decided = violation.decided
    ends["decide"] = decided.ms
    ends["commit"] = committed_ms(stamps, violation) or 0
    note = "no new piece"
    pieces = [piece for piece in pieces_of(stamps, violation) if piece[2].ms >= provable_ms]
    if pieces:
        agent, number, durable = max(pieces, key=lambda piece: piece[2].ms)
        note = {MARKER: "marker", URGENT_EVENTS: "urgent"}.get(durable.of, "routine")
        ends["copies"] = durable.ms
        for phase, step in ("played", Step.RECORDED), ("spool", Step.SENT), ("link", Step.READ):
            held = [one for one in stamps.of(step, agent) if holds(one, durable.of, number)]
            # An event may be sent again, as urgent or to another replica. The last try counts.
            ends[phase] = last_between(held, 0, durable.ms)
        ends["fold"] = first_between(stamps.of(Step.REPORTED, place), durable.ms, decided.ms)
        if ends["fold"]:
            ends["report"] = first_between(
                stamps.of(Step.AT_LEADER, place), ends["fold"], decided.ms
            )
    if last_between(stamps.of(Step.ASKED, place), provable_ms, decided.ms):
        ends["ask"] = last_between(stamps.of(Step.ANSWERED, place), provable_ms, decided.ms)
    return note


def pieces_of(stamps: Stamps, violation: Violation) -> Iterator[tuple[int, int, Stamp]]:
    """For each named range: its agent, its last number, and when that first became durable.

    The last piece of a crowd at a window's end may be a marker, whose number is a time.
    """
    decided = violation.decided
    for agent, _, last in violation.named:
        durable = [one for one in stamps.of(Step.DURABLE, agent) if one.ms <= decided.ms]
        for of, number in (URGENT_EVENTS, last), (MARKER, decided.last):
            first = next((one for one in durable if holds(one, of, number)), None)
            if first:
                yield agent, number, first


def holds(stamp: Stamp, of: int, number: int) -> bool:
    if of == MARKER:
        return stamp.of == MARKER and stamp.last == number
    return stamp.of != MARKER and stamp.first <= number <= stamp.last


def first_between(stamps: list[Stamp], from_ms: float, to_ms: float) -> float:
    return min((one.ms for one in stamps if from_ms <= one.ms <= to_ms), default=0)


def last_between(stamps: list[Stamp], from_ms: float, to_ms: float) -> float:
    return max((one.ms for one in stamps if from_ms <= one.ms <= to_ms), default=0)


def is_calm(wait: Wait, faults_ms: list[tuple[int, int]]) -> bool:
    """As in the benchmark's figures: no fault struck during it, or in the 10 s before."""
    return not any(
        wait.provable_ms + wait.ms >= at and wait.provable_ms < until + AFTER_FAULT_MS
        for at, until in faults_ms
    )


def phase_table(waits: list[Wait]) -> Iterator[str]:
    """Each phase's median, p90 and p99, and its mean among the slowest 1% of the waits."""
    groups = {
        "new": [wait for wait in waits if wait.first],
        "carried on": [wait for wait in waits if not wait.first],
    }
    for title, group in groups.items():
        if not group:
            continue
        slowest = sorted(group, key=lambda wait: -wait.ms)[: max(3, len(group) // 100)]
        yield f"{title}: {len(group)} waits, ms: p50 p90 p99 | in the slowest 1%"
        for phase in [*PHASES, "all"]:
            values = [wait.phases.get(phase, wait.ms) for wait in group]
            tail = sum(wait.phases.get(phase, wait.ms) for wait in slowest) / len(slowest)
            if max(values) > 0:
                spread = "".join(f"{quantile(values, share):7.1f}" for share in (0.5, 0.9, 0.99))
                yield f"  {phase:7}{spread} |{tail:7.1f}"


def slowest_lines(waits: list[Wait], live_from_ms: int, count: int) -> Iterator[str]:
    """One line for each instant, since all that carry on into a window wait alike."""
    by_instant = {wait.provable_ms: wait for wait in sorted(waits, key=lambda wait: wait.ms)}
    for wait in sorted(by_instant.values(), key=lambda wait: -wait.ms)[:count]:
        parts = " ".join(
            f"{phase} {ms:.0f}" for phase, ms in wait.phases.items() if ms >= wait.ms / 10
        )
        at_s = (wait.provable_ms - live_from_ms) / 1000
        yield f"  {wait.ms:.0f} ms at {at_s:.3f} s {wait.place} ({wait.note}): {parts}"


def faults_line(waits: list[Wait], live_from_ms: int, faults_ms: list[tuple[int, int]]) -> str:
    """When the faults and the bulk work were, and until when the waits were long."""

    def second(ms: float) -> str:
        return f"{(ms - live_from_ms) / 1000:.1f}"

    parts = ["faults at " + ", ".join(f"{second(at)}-{second(to)} s" for at, to in faults_ms)]
    for limit_ms in 1000, 5000:
        if over := [wait.provable_ms for wait in waits if wait.ms > limit_ms]:
            parts.append(f"{len(over)} over {limit_ms} ms, until {second(max(over))} s")
    return "; ".join(parts)


def tail_line(waits: list[Wait]) -> str:
    """Which phase was the longest in the slowest tenth of the new breaches."""
    new = sorted((wait for wait in waits if wait.first), key=lambda wait: -wait.ms)
    tail = new[: len(new) // 10]
    early = sum(wait.provable_ms % WINDOW_MS < 1000 for wait in tail)
    longest = Counter(wait.longest_phase() for wait in tail).most_common(4)
    named = ", ".join(f"{phase} {count}" for phase, count in longest)
    return f"slowest tenth of the new: {named}; {early} of {len(tail)} in a window's first second"


def marker_line(stamps: Stamps, from_ms: int, to_ms: int) -> str:
    """A Clear waits for markers, so these times are its first phases."""
    parts = []
    for step in Step.SENT, Step.READ, Step.DURABLE:
        after_end: dict[tuple[int, int], float] = {}
        for agent, of_agent in stamps.all_of(step).items():
            for one in of_agent:
                if one.of == MARKER and from_ms < one.last < to_ms:
                    after_end.setdefault((agent, one.last), one.ms - one.last)
        if values := list(after_end.values()):
            spread = " ".join(f"{quantile(values, share):.0f}" for share in (0.5, 0.9))
            parts.append(f"{step.name.lower()} {spread}")
    return "markers, ms after the window's end, p50 p90: " + "; ".join(parts)
