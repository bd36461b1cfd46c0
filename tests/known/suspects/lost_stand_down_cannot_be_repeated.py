#!/usr/bin/env python3
"""After a restore, a lost `agent stand-down` is refused when it is repeated, because the robot is rightly off.

Steps: back up. Stand d-2 down, keep it on until the time that the order prints, and switch it off. All disks are lost and restored.
The order is given again with the `--from` that it had.

Expected (docs/cluster/operations.md, step 4 of a restore): it is taken, as it first was. --control leaves the robot on.
"""

import re

from borrow import borrow

borrow("operator")
from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}, {"agent": "d-2"}])
    t.create()
    robot = [Robot(t, name) for name in ("d-1", "d-2")][1].ready()
    t.back_up()
    since = re.search(
        r"from (20\S+Z)",
        until(
            lambda: t.order("agent", "stand-down", "d-2", ok=False).stdout, 30, "the first order"
        ),
    )[1]
    sleep_until(ms(since) + 2000)
    if not CONTROL:
        robot.finish()
    t.restore()
    time.sleep(8)
    again = t.order("agent", "stand-down", "d-2", "--from", since, ok=False)
    return (
        again.returncode,
        f"the repeated order exits {again.returncode}: {again.stderr.strip()[-160:]}",
    )


main(script)
