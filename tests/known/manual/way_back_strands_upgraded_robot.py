#!/usr/bin/env python3
"""The changelog's way back to 0.5.0 loses all that an upgraded robot has logged since the backup.

1. A cluster of 0.5.0 is backed up and upgraded, by the changelog's steps. Its robot runs the new agent (step 8).
2. The robot collects both kinds at a site: a Violation.
3. The way back: the backup is restored with 0.5.0 and the kept folder, and `cluster resume`. The agent runs on.
4. If the Violation is not back in 30 s, the agent of 0.5.0 is started on the same spool.

Expected: one of the two agents delivers, or the changelog's way back says what becomes of upgraded agents.
`--control` leaves the robot on 0.5.0. `$OLD_JIGSAW` names a built 0.5.0; without it, commit 16cabc25 is built.
"""

import json
import os
import re
import shutil
import subprocess
import time

from rig import CONTROL, JIGSAW, JIGSAW_RULE, NORTH, ROOT, need, play, point, until


def old_release(t):
    if "OLD_JIGSAW" in os.environ:
        return os.environ["OLD_JIGSAW"]
    (t.dir / "old").mkdir()
    subprocess.run(
        ["tar", "-x", "-C", t.dir / "old"],
        input=subprocess.check_output(["git", "archive", "16cabc25"]),
        check=True,
    )
    subprocess.run([t.dir / "old/jigsaw", "--version"], check=True, timeout=300)
    return str(t.dir / "old/jigsaw")


def start_agent(t, program):
    with (t.dir / "agent.log").open("a") as log:
        t.processes.append(
            subprocess.Popen(
                [program, "agent", "run", "d-1", "--cluster", "robot"],
                cwd=t.dir,
                text=True,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )
        )
    return t.processes[-1]


def send(agent, **event):
    print(
        json.dumps({"t": int(time.time() * 1000), "lat": NORTH[0], "lon": NORTH[1]} | event),
        file=agent.stdin,
        flush=True,
    )
    time.sleep(0.5)


def steps(t):
    t.program = old = old_release(t)
    t.write_mission([], [JIGSAW_RULE], sites=[point("depot", NORTH)])
    (t.dir / "m/roster.csv").write_text(
        f"agent,squad,region,lat,lon,max_speed,kinds,sensor_range\nd-1,s,north,{NORTH[0]},{NORTH[1]},20,imagery radio,150\n"
    )
    t.up()
    shutil.copytree(t.c, t.dir / "robot", ignore=shutil.ignore_patterns("nodes"))
    t.order("cluster", "backup", "before")
    shutil.copytree(
        t.c, t.dir / "kept", ignore=shutil.ignore_patterns("data", "rehearsal", "classes.*")
    )
    t.run("cluster", "down", t.c)
    t.program = JIGSAW
    t.run("cluster", "up", t.c)
    t.run("cluster", "ready", "--cluster", t.c)
    agent = start_agent(t, old if CONTROL else JIGSAW)
    for _ in range(30):
        send(agent, type="position")
    for kind in ["imagery", "radio"]:
        send(agent, type="collect", kind=kind, site="depot")
    at = time.time()
    send(agent, type="off")

    def broken():
        return t.answer("jigsaw", "depot", at) == "violation"

    def last_words():
        return (t.dir / "agent.log").read_text().strip().split("\n")[-1].replace(f"{t.dir}/", "")

    need(broken, 40, "Violation")
    t.run("cluster", "down", t.c)
    t.program, t.c = old, t.dir / "kept"
    t.clusters.append(t.c)
    for node in ["n1", "n2", "n3"]:
        t.run("cluster", "restore", f"before/{node}", t.c / "nodes" / node)
    t.run("cluster", "up", t.c)
    t.order("cluster", "resume")
    if until(broken, 30, pause=3):
        return False, "the running agent brought the Violation back"
    running = last_words()
    agent.kill()
    agent.wait()
    start_agent(t, old)
    if until(broken, 20, pause=3):
        return False, "the old agent brought the Violation back"
    section = (
        (ROOT / "CHANGELOG.md").read_text().split("### Upgrading from 0.5.0")[1].split("\n### ")[0]
    )
    if re.search(r"agent|robot", section.partition("To go back")[2].split("\n\n")[0]):
        return False, "the way back says what becomes of upgraded agents"
    return (
        True,
        f'the Violation is gone. The new agent says "{running}", and the old one "{last_words()}"',
    )


play(steps)
