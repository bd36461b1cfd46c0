#!/usr/bin/env python3
"""`add-region` renames the nodes that run a lost region's stand-ins. If they then burn, that region's take-over is refused for good.

South is split off a plain cluster, whose nodes get the name north. South burns, and they take it over.
`add-region north` gives that name to n7-n9. Then n1-n3 burn, and south is taken over from its mirror on n7-n9.
`--control` adds east in place of north, so n1-n3 keep their name.
"""

import time

from rig import CONTROL, now_ms, play, say, until

OLD, SOUTH, NEW = ("n1", "n2", "n3"), ("n4", "n5", "n6"), ("n7", "n8", "n9")


def steps(t):
    def add(region, nodes):
        hosts = ",".join(map(t.host, nodes))
        t.order("cluster", "add-region", f"{region}={hosts}", "--base-port", t.base, "--wait", 100)
        say("added", region)

    t.write_mission(["north", "south", "east"])
    t.create()
    add("south", SOUTH)
    t.await_mirror("n4")
    t.burn(*SOUTH)
    until(lambda: not t.take_over("south", ok=False).returncode, 30, "the first take-over")
    until(lambda: not t.resume("south", ok=False).returncode, 30, "its resumption")
    add("east" if CONTROL else "north", NEW)
    t.await_answer("n7", "south-zone", "clear", now_ms())
    for node in "n1", "n2", "n3":
        t.await_mirror(f"s@{node}")
    status = t.ask("status").stdout
    say(status[status.find("Nodes") :])
    t.burn(*OLD)
    time.sleep(4)
    for more in (
        (),
        ("--accept-loss",),
        ("--accept-loss", "--region", "east" if CONTROL else "north"),
    ):
        taken = t.take_over("south", *more, ok=False)
        say(*more, "exit", taken.returncode, taken.stderr.strip()[-400:])
        if not taken.returncode:
            return False, "south is taken over"
    if not CONTROL:
        east = t.take_over("east", ok=False)
        say("east: exit", east.returncode, east.stderr.strip()[-400:])
        taken = t.take_over("south", "--accept-loss", ok=False)
    return taken.returncode, f"south's take-over: {taken.stderr.strip()[-300:]}"


play(steps)
