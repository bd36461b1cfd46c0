#!/usr/bin/env python3
"""An old region that comes back does not hand over its `limits` Violations, and one turns into "kept its own limits".

1. Two regions. North is cut off. Its operators take the kind `radio` from a robot's roster row.
2. The robot collects radio all the same. North shows a `limits` Violation, and pages it.
3. South's operators, who cannot know of that order, take north over. The link comes back.
4. The old nodes log "All is handed over ... may be stopped and wiped". `cluster resume`.

Expected (promise 3: they "hand over their events and verdicts. Where the two sides differ, the verdict is marked
contradicted and paged"): the window is a Violation or is marked, or the old nodes say that something is left on them.
A Violation of a place's rule under a lost order is kept in just that way.
`--control` gives the order before the cut.
"""

import re
import time

from rig import CONTROL, ms, now_ms, play, say, until

OLD = "n1", "n2", "n3"


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    if not CONTROL:
        t.cut("north")
    roster = t.files / "roster.csv"
    roster.write_text(re.sub(r"(north-1,.*)imagery radio", r"\1imagery", roster.read_text()))
    order = t.order("mission", "apply", t.files / "mission.yaml", "--region", "north")
    if CONTROL:
        t.await_mirror("n1")
        t.cut("north")
    time.sleep(
        max(0, ms(re.search(r"version \d+ from (\S+)", order.stdout)[1]) + 2000 - now_ms()) / 1000
    )
    broken = now_ms()

    def breaks():  # On a busy machine a line can become a late record, which breaks no limit.
        t.robots["north-1"].send(type="collect", kind="radio")
        return t.await_answer("n1", "north-1", "violation", broken, seconds=15, must=False)

    shown = until(breaks, 60, "a Violation of limits")
    say(f"north shows a Violation of limits ({shown['broke']}) from {shown['from']}")
    t.take_over("north")
    t.heal()

    def have_said(words):
        return [node for node in OLD if words in (t.home(node) / "log").read_text()]

    until(
        lambda: len(have_said("All is handed over")) == 3 or have_said("Keep this node running"),
        60,
        "the hand-over",
    )
    if have_said("Keep this node running"):
        return False, "the old nodes say that something is left on them"
    t.resume("north")
    t.await_answer("n4", "north-zone", "clear", now_ms())

    def record():
        records = t.stream("n4", f"verdicts?rollup=agent&from={shown['from']}&to={shown['to']}")
        return next((r for r in records if r.get("agent") == "north-1"), {})

    if until(lambda: record().get("answer") == "violation" or record().get("contradicted"), 20):
        return False, "the Violation stands, or is marked"
    now, pending = record(), t.lines("incidents", "--pending")
    if now.get("answer") != "clear":
        raise RuntimeError(f"the window is {now}")
    return (
        True,
        f"all three old nodes said 'All is handed over'. The Violation is now an unmarked Clear, with {len(pending)} incidents pending",
    )


play(steps)
