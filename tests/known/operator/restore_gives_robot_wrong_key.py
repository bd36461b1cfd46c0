#!/usr/bin/env python3
"""An order that is repeated after a restore takes the key of an earlier, refused try, and locks the robot out.

1. Take a backup.
2. Rotate d-1's key. The first try has a misspelt second name and is refused; the second is carried out.
3. Restart the robot with its new key. It breaks a budget, and the Violation is shown.
4. All disks are lost. Restore, repeat the order that was carried out, and run `cluster resume`.

Expected: the repeated order makes the same key, so the robot sends its acknowledged events again, and the
Violation returns. Control: there is no misspelt try.
"""

import re

from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}, {"agent": "d-2", "max_emit": 0}])
    t.create()
    robot = Robot(t, "d-1").ready()
    t.back_up()
    if not CONTROL and t.order("key", "rotate", "d-1", "d2", ok=False).returncode != 2:
        raise SetUp("the misspelt order was not refused")
    rotate = lambda: re.search(r"key (\S+);", t.order("key", "rotate", "d-1").stdout)[1]
    first = rotate()
    robot.finish()
    robot = Robot(t, "d-1").ready()
    time.sleep(3)
    window = "radio", "town", robot.send(type="emit", amount=5000) // WINDOW * WINDOW
    answer = lambda: t.windows("--rule", "radio").get(window, {}).get("answer")
    until(lambda: answer() == "violation", 30, "the Violation")
    durable = {event["seq"] for event in t.lines("evidence", "--agent", "d-1")}
    t.restore()
    second = rotate()
    t.order("cluster", "resume")
    until(lambda: answer() == "violation", 45, pause=2)
    lost = durable - {event["seq"] for event in t.lines("evidence", "--agent", "d-1")}
    say("the agent says:", robot.log.read_text().splitlines()[-1:])
    return first != second or lost or answer() != "violation", (
        f"the repeated order gave {'the same' if first == second else 'another'} key; {len(lost)} of {len(durable)} acknowledged events "
        f"have not come back, and the Violation reads {answer()}"
    )


main(script)
