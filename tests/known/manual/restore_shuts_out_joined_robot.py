#!/usr/bin/env python3
"""After a restore by the manual, a robot that joined since the backup is refused, and its acknowledged Violation does not come back.

1. A backup. A robot then joins by token, and collects both kinds at a site: a Violation.
2. All disks are lost, and the backup is restored. The agent runs on.
3. The one lost order, `agent join-token`, is repeated. `cluster resume`, from a folder that `cluster ready` had brought up to date.

Expected (running agents send again what the cluster lacks): the Violation is back within 45 s. Or `cluster resume` is refused,
or names the robot; or the manual's restore speaks of `agent enrol`, and joining again brings the Violation back.
`--control` has the robot join before the backup. `--again` joins again after the restore.
"""

import sys

from rig import CONTROL, JIGSAW_RULE, NORTH, ROOT, need, play, point, row, until


def steps(t):
    t.write_mission(
        [row("d-1", "squad-1", "north", NORTH, "imagery radio")],
        [JIGSAW_RULE],
        sites=[point("depot", NORTH)],
    )
    t.up()
    folder = CONTROL and t.join("d-1")
    t.order("cluster", "backup", "monday")
    robot = t.robot("d-1", NORTH, folder or t.join("d-1"))
    t.on_time("d-1")
    at = robot.break_jigsaw("depot")
    need(lambda: t.answer("jigsaw", "depot", at) == "violation", 40, "Violation")
    t.run("cluster", "ready", "--cluster", t.c)
    t.restore("monday")
    if "--again" in sys.argv or "agent enrol" in (ROOT / "docs/cluster/operations.md").read_text():
        t.join("d-1")
    elif not CONTROL:
        t.order("agent", "join-token", "d-1")
    done = t.order("cluster", "resume", ok=False)
    if done.returncode == 2 or "d-1" in done.stdout + done.stderr:
        return False, "`cluster resume` stopped or warned the operator"
    if until(lambda: t.answer("jigsaw", "depot", at) == "violation", 45, pause=4):
        return False, "the Violation is back"
    said = (t.dir / "processes.log").read_text().strip().splitlines()[-1:]
    return (
        True,
        f"the window is {t.answer('jigsaw', 'depot', at)}; the agent (exit {robot.agent.poll()}) says {said}",
    )


play(steps)
