#!/usr/bin/env python3
"""One dead robot keeps a take-over's forgotten alerts firing: the webhook gets no `reset`.

North is cut off, and north-1 dies. North pages that south and n3 are away, and burns. South takes it over. `--control` leaves the robot alive.
"""

import time

from rig import CONTROL, now_ms, play, say, until


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    pager = t.pager()
    t.order("alerts", "add", "pager", pager.url)
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    t.cut("north")
    if not CONTROL:
        t.robots["north-1"].kill()
    t.kill("n3")
    until(lambda: [m for _, m in pager.got if m["kind"] == "node"], 90, "the page")
    t.burn("n1", "n2", "n3")
    t.heal()
    until(lambda: t.take_over("north", ok=False).returncode == 0, 60, "the take-over", 2)
    t.resume("north")
    resumed = time.time()
    reset = until(lambda: [m for _, m in pager.got if m["kind"] == "reset"], 75)
    for s, m in pager.got:
        if m["kind"] != "heartbeat":
            say(f"{s - resumed:+.0f}", m["id"], m["state"], m.get("still_firing", ""))
    return not reset, f"reset: {bool(reset)}"


play(steps)
