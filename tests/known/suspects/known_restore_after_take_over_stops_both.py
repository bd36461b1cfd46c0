#!/usr/bin/env python3
"""A region is taken over, and its partner then loses its disks. After the restore neither region decides.

Steps: north burns, is taken over and resumed. `cluster backup`. South's three nodes lose their disks, and are restored from it,
with the stand-ins' copies if the command takes them. They start, and `cluster resume` is given.

Expected: south, at least, decides again within a minute. --control leaves out the fire and the take-over.
"""

from borrow import borrow

borrow("takeover")
from rig import *

SOUTH = "n4", "n5", "n6"


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_mirror("n1")
    if not CONTROL:
        t.burn("n1", "n2", "n3")
        until(lambda: not t.take_over("north", ok=False).returncode, 60, "the take-over")
        t.resume("north")
        t.await_answer("n4", "north-zone", "clear", now_ms())
    backup = t.dir / "monday"
    t.order("cluster", "backup", backup)
    t.kill(*SOUTH)
    t.wipe(*SOUTH)
    for copy in sorted(backup.iterdir(), key=lambda copy: "@" in copy.name):
        if (node := copy.name.split("@")[-1]) in SOUTH:
            restore = t.run("cluster", "restore", copy, t.home(node), ok="@" not in copy.name)
            say(f"restore {copy.name}: exit {restore.returncode} {restore.stderr.strip()[-150:]}")
    t.start(*SOUTH)
    until(lambda: all(t.http(node, "node")[0] == 200 for node in SOUTH), 90, "south to start")
    last = []

    def serves():
        for words in (), ("--region", "south"):
            last[:] = [t.order("cluster", "resume", *words, ok=False, timeout=25)]
            say("resume", *words, last[0].returncode, last[0].stderr.strip()[-200:])
        return t.await_answer("n4", "south-zone", "clear", now_ms(), seconds=8, must=False)

    if until(serves, 50):
        return False, "south decides again"
    return (
        True,
        f"south decides nothing; `cluster resume --region south` exits {last[0].returncode}: {last[0].stderr.strip()[-160:]}",
    )


play(steps)
