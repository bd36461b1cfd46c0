#!/usr/bin/env python3
"""`agent import` says that it reads a table's `agl`, and then logs each picture with no height.

1. No picture of a site may be taken from under 100 m. A robot hovers over it at 80 m, and records a `blind` for its camera.
2. Its camera's table has the picture of that time, with `agl` 80. It is imported, and the agent is started again.

Expected: the picture's window is a Violation. It is Unknown for good, as the log now holds that picture without its height.
A refusal of the table, which leaves the doubt, would be right too.
Control: the rule has no heights.
"""

from card import doubted_flight, import_card
from rig import CONTROL, expect, play, rfc


def trial(rig):
    known, hidden = doubted_flight(
        rig, "" if CONTROL else "heights: {to: 100m, above: ground}", agl=80
    )
    table = "time,lat,lon,agl\n" + "".join(f"{rfc(t)},53.99,-1.54,80\n" for t in (known, hidden))
    answer, said = import_card(rig, table, known, hidden, agl=80)
    expect(
        answer == "violation" or (answer == "unknown" and "lacked" not in said),
        f"the picture from 80 m leaves its window {answer}. The import said: {said}",
    )
    return f"the picture's window is {answer}"


play(trial)
