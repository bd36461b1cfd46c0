#!/usr/bin/env python3
"""Agents never find the stand-ins if their region had added nodes that the mirror did not hear of.

1. Two regions. North is cut off, and its operators add three spares with `cluster add --region north`, which needs
   no other region. North's agent hears of them.
2. North burns. `cluster take-over north`, `cluster resume`. The stand-ins get the spares' places in the list of nodes.
3. The agent is left running, as the manual says.

Expected (promise 7): it follows within 30 s, and north's place is Clear again within 60 s of the resume.
`--control` adds the spares before the cut, so that the mirror has those orders.
"""

import time

from rig import CONTROL, now_ms, play, say


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    if not CONTROL:
        t.cut("north")
    for node in "n7", "n8", "n9":
        t.add(node, "north", start=False)
    time.sleep(3)
    if CONTROL:
        t.await_mirror("n1")
        t.cut("north")
    t.burn("n1", "n2", "n3")
    t.heal()
    taken = t.take_over("north", "--accept-loss")
    say(taken.stdout.strip())
    t.resume("north")
    if t.await_answer("n4", "north-zone", "clear", now_ms(), seconds=75, must=False):
        return False, "the agent has followed, and north decides again"
    linked = sum(
        node.get("agents_connected", 0)
        for node in t.lines("status")[0]["nodes"]
        if "@" in node["node"]
    )
    alive = t.robots["north-1"].process.poll() is None
    return (
        True,
        f"75 s after the resume north has no Clear; its agent {'runs' if alive else 'has ended'}, with {linked} links to stand-ins",
    )


play(steps)
