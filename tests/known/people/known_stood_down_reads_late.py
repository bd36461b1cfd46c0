#!/usr/bin/env python3
"""A robot that is stood down with `--unheard` is "Late" in the console, with `limits` Unknown, while `status` counts it clear.

Steps: a robot falls silent, and is stood down with `--unheard`. The console calls an agent late if its row in `/v1/situation` has a
`sealed_ms` before the due window's end. The script applies the console's own test, as `present.js` has it, and compares with the status.

Expected (it "blocks nothing"): the console and `status` agree about `limits`.
--control keeps the robot on until it is stood down. If `present.js` no longer has that test, the script cannot tell, and exits 2.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("n-2", "north", at(10), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_calm("north")
    if not CONTROL:
        robot.stop()
        time.sleep(6)
    rig.give("north", "agent-stand-down", agent="n-1", unheard=not CONTROL)
    time.sleep(10)
    robot.stop()
    time.sleep(10)
    link = rig.link("north")
    link.request("GET", "/console/present.js")
    if "filter((agent) => agent.sealed_ms < dueMs)" not in link.getresponse().read().decode():
        raise SetupFailed("the console has another test of lateness now; look at it in a browser")
    fleet = rig.document("north", "situation")
    due = (fleet["now_ms"] - 2500) // rig.window * rig.window
    late = [
        row["agent"] for row in fleet["agents"] if row["sealed_ms"] < due and row["agent"] == "n-1"
    ]
    limits = next(
        rule for rule in rig.document("north", "overview")["rules"] if rule["rule"] == "limits"
    )
    return (
        late and not limits["unknown"],
        f"the console's late agents are {late}; the status has limits {limits['answer']}, {limits['unknown']} unknown",
    )


main(trial, plain=True)
