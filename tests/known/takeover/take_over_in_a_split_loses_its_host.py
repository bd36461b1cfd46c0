#!/usr/bin/env python3
"""A take-over in the middle of `add-region` gets past the guard for stand-ins' hosts, and the next take-over is refused.

1. South is split off a plain cluster, whose nodes get the name north.
2. South burns, and `add-region north` waits for that partner. South is taken over, so the split ends.
3. The old nodes, now east, burn with the stand-ins. South is taken over again.

Expected: that works. --control adds east in place of north, so the old nodes keep their name.
"""

import time

from rig import CONTROL, now_ms, play, say, until

OLD, SOUTH, NEW = ("n1", "n2", "n3"), ("n4", "n5", "n6"), ("n7", "n8", "n9")


def steps(t):
    def add(region, nodes, wait=100, **how):
        hosts = ",".join(map(t.host, nodes))
        words = f"{region}={hosts}", "--base-port", t.base, "--wait", wait
        return t.order("cluster", "add-region", *words, **how)

    added, old = ("east", "north") if CONTROL else ("north", "east")
    t.write_mission(["north", "south", "east"])
    t.create()
    add("south", SOUTH)
    t.await_mirror("n4")
    t.burn(*SOUTH)
    add(added, NEW, wait=2, ok=False)
    until(lambda: not t.take_over("south", ok=False).returncode, 30, "the first take-over")
    until(lambda: not t.resume("south", ok=False).returncode, 30, "its resumption")
    if add(added, NEW, ok=False).returncode:
        return False, "the split did not go ahead"
    t.await_answer("n7", "south-zone", "clear", now_ms())
    for node in OLD:
        t.await_mirror(f"s@{node}")
    say([(one["region"], one["host"]) for one in t.document("n7", "overview")["regions"]])
    t.burn(*OLD)
    time.sleep(4)
    for words in ("south",), ("south", "--accept-loss"), (old,), ("south", "--accept-loss"):
        taken = t.take_over(*words, ok=False)
        say(*words, "exit", taken.returncode, taken.stderr.strip()[-300:])
        if words[0] == "south" and not taken.returncode:
            return False, "south is taken over"
    return True, f"south's take-over: {taken.stderr.strip()[-300:]}"


play(steps)
