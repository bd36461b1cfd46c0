#!/usr/bin/env python3
"""A robot that is given its new key beside its old one goes on with the old one in silence, and is shut out when the grace ends.

1. A robot joins and works. `key rotate d-1`, with 45 s of grace in place of a day.
2. "Give the robot its new line of `c/secrets/agents.keys`, and restart its agent on the same spool." The line is added at the end of
   the robot's file, as the cluster's own file has it.
3. After the grace the robot collects both kinds at a site.

Expected: the Violation shows, or the agent refuses to start with both lines.
`--control` puts the new line in place of the old one.
"""

import time

from rig import CONTROL, JIGSAW_RULE, NORTH, play, point, row, until

GRACE_S = 45


def steps(t):
    t.write_mission(
        [row("d-1", "squad-1", "north", NORTH, "imagery radio")],
        [JIGSAW_RULE],
        sites=[point("depot", NORTH)],
    )
    t.up()
    robot = t.robot("d-1", NORTH, t.join("d-1"))
    t.on_time("d-1")
    t.order("key", "rotate", "d-1", "--grace", GRACE_S)
    ends = time.time() + GRACE_S
    with (robot.folder / "secrets/agents.keys").open("w" if CONTROL else "a") as keys:
        print((t.c / "secrets/agents.keys").read_text().splitlines()[-1], file=keys)
    robot.stop_agent()
    robot.start_agent()
    time.sleep(max(10, ends + 5 - time.time()))
    if robot.agent.poll() == 2:
        return False, "the agent refused its file of keys"
    at = robot.break_jigsaw("depot")
    if until(lambda: t.answer("jigsaw", "depot", at) == "violation", 30, pause=3):
        return False, "the robot is heard with its new key"
    return (
        True,
        f"no Violation in 30 s; the agent says {(t.dir / 'processes.log').read_text().strip().splitlines()[-1:]}",
    )


play(steps)
