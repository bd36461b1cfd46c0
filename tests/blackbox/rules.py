"""The three rules and an agent's reach, worked out from their definitions."""

import math
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from .fleet import METRES_PER_UNIT, Agent, Fleet, Place, Rule, metres_between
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
    """The events that count for each place, and those near enough to matter to the tolerance."""
    grid = _grid(fleet)
    collections = [rule for rule in fleet.rules.values() if rule.type == "collection"]

    def sort_out(name: str) -> dict[Subject, "array[int]"]:
        seqs: dict[Subject, array[int]] = defaultdict(lambda: array("i"))
        agent = fleet.agents[name]
        for seq, (_, x, y, key) in enumerate(agent.log.rows(), 1):
            details = DETAILS[key]
            if details.site:
                for rule in collections:
                    if details.kind in rule.kinds:
                        seqs[rule.name, details.site].append(seq)
            for rule, place, gap in grid.get((x // GRID, y // GRID), ()):
                counts = rule.type == "occupancy" or details.amount
                if counts and (not gap or gap <= radius_at_most(fleet, rule, agent, seq)):
                    seqs[rule.name, place.name].append(seq)
        return dict(seqs)

    found: dict[Subject, Seqs] = defaultdict(dict)
    names = list(fleet.agents)
    for name, by_place in zip(names, in_parallel(sort_out, names), strict=True):
        for subject, seqs in by_place.items():
            found[subject][name] = seqs
    return found


def next_time(fleet: Fleet, agent: Agent, seq: int) -> int:
    return agent.log.times[seq] if seq < len(agent.log) else fleet.ends


def radius_at_most(fleet: Fleet, rule: Rule, agent: Agent, seq: int) -> float:
    """How far from its fix an event may be taken to matter."""
    if rule.type == "budget":
        return _rounded_out(fleet.fix)
    t, _, _, key = agent.log.row(seq)
    unseen = next_time(fleet, agent, seq) - (DETAILS[key].until or t)
    if fleet.is_tolerant and unseen > fleet.silence:
        raise ValueError(f"the checker cannot judge a silence, as after {t}")
    return _rounded_out(fleet.fix + agent.max_speed * (max(0, unseen) + fleet.clock) / 1000)


def _rounded_out(metres: float) -> float:
    """As for reach, with 1% for the plane's error."""
    return metres * 1.03 + 10


def pieces_of(fleet: Fleet, rule: Rule, place: Place, near: Seqs) -> list[Piece]:
    """What the log itself shows."""
    pieces: list[Piece] = []
    for name, seqs in near.items():
        log = fleet.agents[name].log
        for seq in seqs:
            if rule.type == "collection" or place.holds((log.xs[seq - 1], log.ys[seq - 1])):
                if rule.type == "occupancy":
                    pieces += _stays(fleet, name, seq)
                else:
                    pieces.append(counted_for(fleet, rule, name, seq, 0))
    return pieces


def counted_for(fleet: Fleet, rule: Rule, name: str, seq: int, slack: int) -> Piece:
    """A collect or an emit that happened within `slack` of its stamp."""
    t, _, _, key = fleet.agents[name].log.row(seq)
    details, first, last = DETAILS[key], t - slack, t + slack
    if rule.type == "collection":
        return Piece(first, last + rule.within + 1, name, seq, seq, details.kind or "")
    # The sum for the second that ends at s belongs to the instant s - 1000.
    first, last = first - first % 1000, last - last % 1000
    return Piece(first, last + rule.within, name, seq, seq, "", details.amount or 0)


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


def _grid(fleet: Fleet) -> dict[Point, list[tuple[Rule, Place, float]]]:
    """The places near each square, and the least metres from it to each one's bounding box."""
    grid = defaultdict(list)
    fastest = max(agent.max_speed for agent in fleet.agents.values())
    margin = _rounded_out(fleet.fix + fastest * (fleet.silence + fleet.clock) / 1000)
    for rule in fleet.rules.values():
        for place in () if rule.type == "collection" else rule.places.values():
            x, y = place.ring[0]
            sides = metres_between((x, y), (x + GRID, y)), GRID * METRES_PER_UNIT
            gaps = []
            for axis, side in zip(zip(*place.ring, strict=True), sides, strict=True):
                low, high, extra = min(axis) // GRID, max(axis) // GRID, int(margin / side) + 1
                squares = range(low - extra, high + extra + 1)
                gaps.append([(i, max(0, low - i - 1, i - high - 1) * side) for i in squares])
            for (column, across), (row, along) in product(*gaps):
                grid[column, row].append((rule, place, math.hypot(across, along) * 0.99))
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
