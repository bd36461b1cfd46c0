"""The three rules and an agent's reach, worked out from their definitions."""

import math
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from .fleet import METRES_PER_UNIT, Fleet, Place, Rule
from .logs import DETAILS, Point
from .parallel import in_parallel

Subject = tuple[str, str]  # A rule and a place.
Seqs = dict[str, "array[int]"]  # Numbers of events, by agent.
GRID = 2_500


class Piece(NamedTuple):
    """What events `first` to `last` of an agent add to a place during `[start, end)`."""

    start: int
    end: int
    agent: str
    first: int
    last: int
    kind: str = ""
    amount: int = 0
    needs_marker: bool = False


class Jam(NamedTuple):
    """From `start` until `back` the agent was last sealed at `anchor`, at the time `since`."""

    agent: str
    start: int
    back: int
    first_unsent: int
    anchor: Point
    since: int


def events_by_place(fleet: Fleet) -> dict[Subject, Seqs]:
    """The events that count for each place."""
    grid = _grid(fleet)
    collections = [rule for rule in fleet.rules.values() if rule.type == "collection"]

    def sort_out(name: str) -> dict[Subject, "array[int]"]:
        seqs: dict[Subject, array[int]] = defaultdict(lambda: array("i"))
        for seq, (_, x, y, key) in enumerate(fleet.agents[name].log.rows(), 1):
            details = DETAILS[key]
            if details.site:
                for rule in collections:
                    if details.kind in rule.kinds:
                        seqs[rule.name, details.site].append(seq)
            for rule, place in grid.get((x // GRID, y // GRID), ()):
                if (rule.type == "occupancy" or details.amount) and place.holds((x, y)):
                    seqs[rule.name, place.name].append(seq)
        return dict(seqs)

    found: dict[Subject, Seqs] = defaultdict(dict)
    names = list(fleet.agents)
    for name, by_place in zip(names, in_parallel(sort_out, names), strict=True):
        for subject, seqs in by_place.items():
            found[subject][name] = seqs
    return found


def pieces_of(fleet: Fleet, rule: Rule, events: Seqs) -> list[Piece]:
    pieces: list[Piece] = []
    for name, seqs in events.items():
        log = fleet.agents[name].log
        for seq in seqs:
            t, details = log.times[seq - 1], DETAILS[log.details[seq - 1]]
            if rule.type == "occupancy":
                pieces += _stays(fleet, name, seq)
            elif rule.type == "collection":
                pieces.append(Piece(t, t + rule.within + 1, name, seq, seq, details.kind or ""))
            else:
                # The sum for the second that ends at s belongs to the instant s - 1000.
                second, amount = t - t % 1000, details.amount or 0
                pieces.append(Piece(second, second + rule.within, name, seq, seq, "", amount))
    return pieces


def _stays(fleet: Fleet, name: str, seq: int) -> Iterator[Piece]:
    """An event proves its instant. The next event, or a marker before it, proves a stay."""
    times = fleet.agents[name].log.times
    t = times[seq - 1]
    yield Piece(t, t + 1, name, seq, seq)
    left = times[seq] if seq < len(times) else fleet.ends
    if seq < len(times) and left > t:
        yield Piece(t, left, name, seq, seq + 1)
    if fleet.window_of(left) > t:
        yield Piece(t, fleet.window_of(left), name, seq, seq, needs_marker=True)


def _grid(fleet: Fleet) -> dict[Point, list[tuple[Rule, Place]]]:
    grid = defaultdict(list)
    for rule in fleet.rules.values():
        for place in () if rule.type == "collection" else rule.places.values():
            axes = zip(*place.ring, strict=True)
            xs, ys = (range(min(axis) // GRID, max(axis) // GRID + 1) for axis in axes)
            for square in product(xs, ys):
                grid[square].append((rule, place))
    return grid


def broken_windows(fleet: Fleet, rule: Rule, place: Place, pieces: list[Piece]) -> set[int]:
    """The starts of the windows in which these pieces break the rule."""
    steps: dict[tuple[int, str], int] = defaultdict(int)
    for piece in pieces:
        key = piece.agent if rule.type == "occupancy" else piece.kind
        steps[piece.start, key] += piece.amount or 1
        steps[piece.end, key] -= piece.amount or 1
    needed = {"collection": len(rule.kinds), "occupancy": place.limit + 1, "budget": place.limit}
    broken: set[int] = set()
    present: dict[str, int] = {}
    changes = sorted(change for change in steps.items() if change[1])
    for ((now, key), step), ((following, _), _) in zip(changes, changes[1:], strict=False):
        present[key] = present.get(key, 0) + step
        if not present[key]:
            del present[key]
        level = sum(present.values()) if rule.type == "budget" else len(present)
        if following > now and level >= needed[rule.type]:
            broken.update(range(fleet.window_of(now), min(following, fleet.ends), fleet.window))
    return broken


def jams_of(fleet: Fleet) -> list[Jam]:
    jams = []
    for name, agent in fleet.agents.items():
        for start, back in agent.jams:
            anchor, since = agent.home, fleet.starts
            if sealed := bisect_left(agent.log.times, fleet.window_of(start)):
                t, x, y, key = agent.log.row(sealed)
                anchor, since = (x, y), DETAILS[key].until or t
            first_unsent = bisect_right(agent.log.times, start) + 1
            jams.append(Jam(name, start, back, first_unsent, anchor, since))
    return jams


def jams_in_reach(
    fleet: Fleet, jams: list[Jam], rule: Rule, place: Place
) -> Iterator[tuple[float, Jam]]:
    """The jams that can block the place, each with the time after which it surely does."""
    south, north = min(y for _, y in place.ring), max(y for _, y in place.ring)
    for jam in jams:
        agent = fleet.agents[jam.agent]
        if rule.type == "collection" and not rule.kinds & agent.kinds:
            continue
        slack = fleet.position_error + (agent.sensor_range if rule.type == "collection" else 0)
        last_end = min(jam.back + fleet.window, fleet.ends)
        widest = slack + agent.max_speed * (last_end - jam.since) / 1000
        if max(south - jam.anchor[1], jam.anchor[1] - north) * METRES_PER_UNIT > widest:
            continue
        # The margin covers the plane's error, and the noise between this anchor and an older one.
        metres = place.metres_from(jam.anchor) * 1.01 + 5
        if metres < widest:
            travel_ms = math.ceil((metres - slack) / agent.max_speed * 1000)
            yield max(jam.start, jam.since + max(0, travel_ms)), jam
