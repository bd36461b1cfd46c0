#!/usr/bin/env python3
"""`agent import` passes over a row whose robot's name is in another letter case, and lifts the doubt all the same.

1. The robot d-1 hovers over a site where no picture may be taken. It records a `blind` for its camera.
2. Its camera's table has two rows. The first, from before that time, names `d-1`. The second, inside it, names `D-1`.
   No robot has that name.
3. The agent is stopped, the table is imported, and the agent is started again.

Expected: the window of the second picture is a Violation, or the table is refused and it stays Unknown.
Control: both rows name `d-1`.
"""

from card import doubted_flight, import_card
from rig import CONTROL, expect, play, rfc


def trial(rig):
    known, hidden = doubted_flight(rig)
    table = f"robot,time,lat,lon\nd-1,{rfc(known)},53.99,-1.54\n{'d-1' if CONTROL else 'D-1'},{rfc(hidden)},53.99,-1.54\n"
    answer, said = import_card(rig, table, known, hidden)
    expect(
        answer != "clear",
        f"false Clear: the window of the second picture is clear. The import said: {said}",
    )
    return f"the window of the second picture is {answer}. The import said: {said}"


play(trial)
