#!/usr/bin/env python3
"""All nodes go back to snapshots with no order lost. A Violation that was shown becomes a plain Clear, and nothing says so.

Steps: the three nodes' folders are copied at one instant. A stored robot is switched on and breaks a zone's budget, which is shown.
It is switched off. The nodes are started from the copies.

Expected: the window is still a Violation, or is not a plain Clear, or `status` tells of the loss.
--control puts back only two of the three, while the third is down too.
"""

from borrow import borrow

borrow("operator")
from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1", "state": "active"}, {"agent": "d-2", "state": "stored"}])
    (t.m / "roster.csv").write_text((t.m / "roster.csv").read_text().replace("active", ""))
    t.create()
    Robot(t, "d-1").ready()
    until(
        lambda: any(r["answer"] == "clear" for r in t.lines("verdicts", "--rule", "radio")),
        60,
        "a Clear",
    )
    pids = [t.pid(node) for node in NODES]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(t.c / "nodes", t.dir / "snapshot")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    robot = Robot(t, "d-2").ready()
    time.sleep(4)
    window = (robot.send(type="emit", amount=1500) + 2000) // WINDOW * WINDOW
    verdict = lambda: t.windows("--rule", "radio", ok=False).get(("radio", "town", window), {})
    until(lambda: verdict().get("answer") == "violation", 30, "the Violation")
    robot.kill()
    t.kill(*NODES)
    for node in NODES[:2] if CONTROL else NODES:
        shutil.rmtree(t.home(node))
        shutil.copytree(t.dir / "snapshot" / node, t.home(node))
    t.up()
    until(lambda: verdict().get("answer") in ("clear", "violation"), 40)
    after, doubt = verdict(), "restore_doubt" in t.http("node")[1]
    stored = sum(
        event["type"] == "emit"
        for event in t.lines("evidence", "--agent", "d-2", ok=False)
        if "type" in event
    )
    plain = (after.get("answer"), after.get("evidence"), after.get("contradicted", False)) == (
        "clear",
        "complete",
        False,
    )
    return (
        plain and not doubt,
        f"the Violation's window now reads {after.get('answer')}/{after.get('evidence')}; {stored} of 1 emissions are stored; doubt is raised: {doubt}",
    )


main(script)
