"""What other histories within the tolerance could add to a place.

The contract lets a monitor round outwards, so there are two bounds. A window that the `surely`
pieces break must not be Clear. One that the `at_most` pieces do not break must be.
"""

from collections.abc import Iterator

from .fleet import Agent, Fleet, Place, Rule, metres_between
from .logs import DETAILS
from .rules import Piece, Seqs, counted_for, next_time, radius_at_most

ROUNDING_MS = 1000


def surely(fleet: Fleet, rule: Rule, place: Place, near: Seqs) -> list[Piece]:
    """No piece counts before the window of its stamp, since a Clear does not wait for it."""
    fix, clock = fleet.fix, fleet.clock
    pieces: list[Piece] = []
    for name, seqs in near.items():
        agent = fleet.agents[name]
        for seq in seqs:
            t, x, y, _ = agent.log.row(seq)
            metres = 0 if rule.type == "collection" else place.metres_from((x, y)) * 1.01
            if rule.type == "occupancy":
                for enters, leaves in _visit(fleet, agent, seq, metres):
                    start = max(enters - clock, fleet.window_of(t))
                    _join(pieces, Piece(start, leaves + clock, name, seq, seq))
            elif metres < fix:
                piece = counted_for(fleet, rule, name, seq, clock)
                pieces.append(piece._replace(start=max(piece.start, fleet.window_of(t))))
    return pieces


def at_most(fleet: Fleet, rule: Rule, place: Place, near: Seqs) -> list[Piece]:
    slack = fleet.clock + ROUNDING_MS
    pieces: list[Piece] = []
    for name, seqs in near.items():
        agent = fleet.agents[name]
        for seq in seqs:
            t, x, y, _ = agent.log.row(seq)
            if rule.type == "collection":
                pieces.append(counted_for(fleet, rule, name, seq, slack + fleet.clock))
            elif place.metres_from((x, y)) <= radius_at_most(fleet, rule, agent, seq):
                if rule.type == "budget":
                    # The sum at a window's end may show in the next, which holds its last pieces.
                    piece = counted_for(fleet, rule, name, seq, ROUNDING_MS)
                    if fleet.window_of(piece.end) == piece.end:
                        piece = piece._replace(end=piece.end + ROUNDING_MS)
                    pieces.append(piece)
                else:
                    end = next_time(fleet, agent, seq) + slack
                    _join(pieces, Piece(t - slack, end, name, seq, seq))
    return pieces


def _visit(fleet: Fleet, agent: Agent, seq: int, metres: float) -> Iterator[tuple[int, int]]:
    """When the agent can be at the cell's point nearest to this fix, and still make its next."""
    t, x, y, key = agent.log.row(seq)
    if metres < fleet.fix:
        yield t, t
    if seq < len(agent.log) and DETAILS[key].type != "off":
        then, next_x, next_y, _ = agent.log.row(seq + 1)
        back = metres + metres_between((x, y), (next_x, next_y)) * 1.01
        there_ms, back_ms = (max(0, m - fleet.fix) / agent.max_speed * 1000 for m in (metres, back))
        if there_ms + back_ms + 2 < then - t:
            yield t + int(there_ms) + 1, then - int(back_ms) - 1


def _join(pieces: list[Piece], stay: Piece) -> None:
    """Overlapping stays become one, which keeps the list short."""
    last = pieces[-1] if pieces else None
    if last and last.agent == stay.agent and last.start <= stay.start <= last.end:
        pieces[-1] = last._replace(end=max(last.end, stay.end))
    else:
        pieces.append(stay)
