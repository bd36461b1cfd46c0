#!/usr/bin/env python3
"""A lost `agent resume` that is repeated after a restore takes the robot's present place for its past one.

1. A drone with a `range` of 1,000 m is stood down at its base. Take a backup.
2. Run `agent resume d-1`. The drone flies 700 m north and hovers, all within its limits.
3. All disks are lost. Restore, and repeat the order with the `--from` that it had, as the manual says. Resume.

Expected: the drone has broken no limit, as before the restore. A refusal of the repeated order that
asks for `--at` is accepted, and the order is then given with it. Control: both orders have `--at`.
"""

import re

from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1", "max_speed": 40, "range": 1000}])
    t.create()
    robot = Robot(t, "d-1").ready()
    time.sleep(5)
    down = ms(
        re.search(
            r"stood down from (\S+)", t.order("agent", "stand-down", "d-1", "--unheard").stdout
        )[1]
    )
    sleep_until(down + 2000)
    t.back_up()
    at = "--at", f"{LAT},{LON}"
    since = re.search(
        r"resumed from (\S+),", t.order("agent", "resume", "d-1", *at * CONTROL).stdout
    )[1]
    leaves = ms(since) + 3000
    robot.where = lambda now: (LAT + min(700, max(0, now - leaves) * 0.035) * METRE, LON)
    sleep_until(leaves + 27000)
    if before := t.lines("verdicts", "--rule", "limits"):
        raise SetUp(f"a limit was broken before the restore: {before}")
    t.restore()
    until(
        lambda: [e for e in t.lines("evidence", ok=False) if e["t"] > leaves + 27000],
        40,
        "the agent to send again",
        1,
    )
    time.sleep(5)
    if t.order("agent", "resume", "d-1", "--from", since, *at * CONTROL, ok=CONTROL).returncode:
        t.order("agent", "resume", "d-1", "--from", since, *at)
    t.order("cluster", "resume")
    time.sleep(10)
    broken = [(r["broke"], r["from"]) for r in t.lines("verdicts", "--rule", "limits")]
    return broken, f"no limit was broken before the restore, and afterwards: {broken or 'none'}"


main(script)
