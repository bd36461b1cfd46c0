#!/usr/bin/env python3
"""A hand-back on few cores pages that the region's shard is away.

North burns, and is taken over and resumed. Three new nodes are added, and it is handed back to them.
No page about a shard may come from then on. `--control` hands nothing back.
"""

import time

from trial import CONTROL, now_ms, play


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    pager = t.pager()
    t.order("alerts", "add", "pager", pager.url)
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    t.burn("n1", "n2", "n3")
    t.take_over("north")
    t.resume("north")
    for node in "n7", "n8", "n9":
        t.add(node, "north")
    t.await_ready("n7", "n8", "n9")
    t.await_answer("n4", "north-zone", "clear", now_ms())
    earlier = len(pager.got)
    if not CONTROL:
        t.order("cluster", "hand-back", "north")
    time.sleep(15)
    away = [
        page["summary"]
        for _, page in pager.got[earlier:]
        if (page["kind"], page.get("state")) == ("shard", "firing")
    ]
    return bool(away), f"pages about a shard: {away}"


play(steps)
