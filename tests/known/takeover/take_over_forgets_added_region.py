#!/usr/bin/env python3
"""A region is added while the partner is out of reach, and its parent is then lost. The cluster splits for good.

1. North's nodes are the home of north and east. South, their partner, is cut off.
2. `cluster add-region east` exits 0 ("a third region that is cut off hears later"). East shows a Violation.
3. North's machines burn, and south's link comes back. `cluster take-over north`, `cluster resume --region north`.

Expected (promise 7, "One owner" in internals/regions.md): within 60 s every node shows east's Violation,
and north's place is decided again. A take-over or an add-region that is refused, with a reason, is right too.
`--control` leaves out the cut. It runs nine nodes.
"""

import time

from rig import CONTROL, now_ms, play, say, until


def steps(t):
    t.write_mission(["east", "north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "east-zone", "clear", now_ms())
    t.await_mirror("n1")
    if not CONTROL:
        t.cut("south")
    hosts = ",".join(map(t.host, ["n7", "n8", "n9"]))
    added = t.order(
        "cluster", "add-region", f"east={hosts}", "--base-port", t.base, "--wait", 70, ok=CONTROL
    )
    if added.returncode:
        return (
            False,
            f"add-region does not go on without the partner: {added.stderr.strip()[-200:]}",
        )
    broken = now_ms()
    t.robots["east-1"].send(type="emit", amount=150)
    t.await_answer("n7", "east-zone", "violation", broken)
    if CONTROL:
        t.await_mirror("n1")
    t.burn("n1", "n2", "n3")
    t.heal()
    time.sleep(8)
    taken = t.take_over("north", ok=CONTROL)
    if taken.returncode == 2:
        return False, f"the take-over is refused: {taken.stderr.strip()[-200:]}"
    t.resume("north")
    resumed = now_ms()

    def answers(node, place, since):
        return sorted({r["answer"] for r in t.stream(node, f"verdicts?place={place}&from={since}")})

    def wrongs():
        found = [
            f"{node} gives {given} for east's breach"
            for node in ("n4", "n7")
            if "violation" not in (given := answers(node, "east-zone", broken))
        ]
        return found + [
            f"{node} gives {given} for north since the resume"
            for node in ("n4", "n7")
            if "clear" not in (given := answers(node, "north-zone", resumed))
        ]

    if until(lambda: not wrongs(), 65, pause=2):
        return False, "every node shows east's Violation, and north decides again"
    status = t.lines("status")[0]
    say(
        "status lists the nodes",
        [node["node"] for node in status["nodes"] if node["state"] == "serving"],
    )
    return True, f"65 s after the resume: {'; '.join(wrongs())}"


play(steps)
