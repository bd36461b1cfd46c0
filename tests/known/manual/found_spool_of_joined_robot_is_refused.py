#!/usr/bin/env python3
"""The spool of a lost robot that joined by token cannot be imported with either key that the manual names.

1. A robot joins by token. Out of range, it collects both kinds at a site, and is destroyed. It is declared lost.
2. Its folder is found. `agent import d-1 FOLDER`, which "needs the agent's private key, from the cluster's folder or --key-file".
3. The same with `--key-file`, and the robot's own `secrets/agents.keys`: the only file that holds its key.

Expected: one of the two delivers the spool, and the Violation shows.
`--control` has the robot use the cluster's folder, and not join.
"""

import time

from rig import CONTROL, JIGSAW_RULE, NORTH, need, play, point, row, until


def steps(t):
    t.write_mission(
        [row("d-1", "squad-1", "north", NORTH, "imagery radio")],
        [JIGSAW_RULE],
        sites=[point("depot", NORTH)],
    )
    t.up()
    folder = t.c if CONTROL else t.join("d-1")
    relay = t.spawn("relay", "--cluster", t.c, "--listen", f"127.0.0.1:{t.base + 401}")
    robot = t.robot("d-1", NORTH, folder, start=False)
    robot.start_agent("--via", f"127.0.0.1:{t.base + 401}")
    robot.start_source()
    t.on_time("d-1")
    relay.kill()
    relay.wait()
    for kind in ["imagery", "radio"]:
        robot.record("collect", kind=kind, site="depot")
    need(lambda: robot.source.flush(5), 10, "answer of the agent")
    time.sleep(1)
    robot.stop_fixes()
    robot.agent.kill()
    robot.agent.wait()
    t.order("agent", "lose", "d-1", "--from", "now")
    said = []
    for key in [[], ["--key-file", folder / "secrets/agents.keys"]]:
        done = t.order("agent", "import", "d-1", folder / "robots/d-1", *key, ok=False)
        if done.returncode == 0 and until(
            lambda: any(v["answer"] == "violation" for v in t.ask("verdicts", "--rule", "jigsaw")),
            15,
        ):
            return False, "the spool was delivered, and its Violation shows"
        said.append(
            f"exit {done.returncode}, {done.stderr.strip().splitlines()[-1].replace(str(t.dir), '')[:130]}"
        )
    return True, f"with the cluster's folder: {said[0]}; with the robot's key file: {said[1]}"


play(steps)
