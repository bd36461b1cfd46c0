"""The three rules and an agent's reach, worked out from their definitions."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from .fleet import Agent, Fleet, Place, Point, Rule

GRID = 10_000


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


def pieces_by_place(fleet: Fleet, rule: Rule) -> dict[str, list[Piece]]:
    found: dict[str, list[Piece]] = {name: [] for name in rule.places}
    grid = _grid(rule)
    for name, agent in fleet.agents.items():
        for seq, event in enumerate(agent.log, 1):
            t = event.t
            if rule.type == "collection":
                if event.site and event.kind and event.kind in rule.kinds:
                    sighting = Piece(t, t + rule.within + 1, name, seq, seq, event.kind)
                    found[event.site].append(sighting)
            elif rule.type == "occupancy" or event.amount:
                for place in grid.get((event.at[0] // GRID, event.at[1] // GRID), ()):
                    if not place.holds(event.at):
                        continue
                    if rule.type == "occupancy":
                        found[place.name].extend(_stays(fleet, name, seq))
                    else:
                        # The sum for the second that ends at s belongs to the instant s - 1000.
                        second = t - t % 1000
                        found[place.name].append(
                            Piece(
                                second, second + rule.within, name, seq, seq, "", event.amount or 0
                            )
                        )
    return found


def _stays(fleet: Fleet, name: str, seq: int) -> Iterator[Piece]:
    """An event proves its instant. The next event, or a marker before it, proves a stay."""
    log = fleet.agents[name].log
    t = log[seq - 1].t
    yield Piece(t, t + 1, name, seq, seq)
    left = log[seq].t if seq < len(log) else fleet.ends
    if seq < len(log) and left > t:
        yield Piece(t, left, name, seq, seq + 1)
    if fleet.window_of(left) > t:
        yield Piece(t, fleet.window_of(left), name, seq, seq, needs_marker=True)


def _grid(rule: Rule) -> dict[Point, list[Place]]:
    grid = defaultdict(list)
    for place in rule.places.values():
        xs, ys = (range(min(v) // GRID, max(v) // GRID + 1) for v in zip(*place.ring, strict=True))
        for square in product(xs, ys):
            grid[square].append(place)
    return grid


def broken_windows(fleet: Fleet, rule: Rule, place: Place, pieces: list[Piece]) -> set[int]:
    """The starts of the windows in which these pieces break the rule."""
    steps: dict[int, Counter[str]] = defaultdict(Counter)
    for piece in pieces:
        key = piece.agent if rule.type == "occupancy" else piece.kind
        steps[piece.start][key] += piece.amount or 1
        steps[piece.end][key] -= piece.amount or 1
    needed = {"collection": len(rule.kinds), "occupancy": place.limit + 1, "budget": place.limit}
    broken: set[int] = set()
    present: Counter[str] = Counter()
    times = sorted(steps)
    for now, following in zip(times, times[1:], strict=False):
        present += steps[now]
        level = present.total() if rule.type == "budget" else len(present)
        if level >= needed[rule.type]:
            broken.update(range(fleet.window_of(now), min(following, fleet.ends), fleet.window))
    return broken


def could_reach(fleet: Fleet, agent: Agent, jam: int, rule: Rule, place: Place, end: int) -> bool:
    """Whether an agent that has been jammed since `jam` surely blocks the window up to `end`."""
    if rule.type == "collection" and not rule.kinds & agent.kinds:
        return False
    at, since = agent.home, fleet.starts
    if sealed := bisect_left(agent.log, fleet.window_of(jam), key=lambda event: event.t):
        anchor = agent.log[sealed - 1]
        at, since = anchor.at, anchor.until or anchor.t
    if since >= end:
        return False
    reach = agent.max_speed * (end - since) / 1000 + fleet.position_error
    if rule.type == "collection":
        reach += agent.sensor_range
    # The margin covers the plane's error, and the noise between this anchor and an older one.
    return place.metres_from(at) * 1.01 + 5 < reach
