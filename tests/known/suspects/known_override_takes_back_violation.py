#!/usr/bin/env python3
"""After `override-gate`, a Violation that was shown is a plain Clear, with no mark.

Steps: n3 is down, and a copy of n2's `data/` is kept. A stored robot is switched on and breaks a zone's budget, which n1 and n2 show.
It is switched off. n1 burns, and n2 comes back with its old `data/`. n2 and n3 wait for n1, and the operator overrides the gate.

Expected (no failure of two machines gives a false Clear; "a decided window can be Unknown again"): the window is not a
plain Clear, or the cluster raises a restore's doubt. --control leaves n2 its own disk.
"""

from borrow import borrow

borrow("operator")
from rig import *


def script(t):
    write_mission(
        t.m,
        [
            {"agent": "d-1", "state": "", "squad": "far", "lat": 55},
            {"agent": "d-2", "state": "stored"},
        ],
    )
    t.create()
    until(
        lambda: any(r["answer"] == "clear" for r in t.lines("verdicts", "--rule", "radio")),
        60,
        "a Clear",
    )
    robot = Robot(t, "d-2").ready()
    time.sleep(4)
    t.kill("n3")
    os.kill(t.pid("n2"), signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(t.home("n2") / "data", t.dir / "old")
    os.kill(t.pid("n2"), signal.SIGCONT)
    window = (robot.send(type="emit", amount=1500) + 2000) // WINDOW * WINDOW

    def verdict():
        status, said = t.http(f"verdicts?rule=radio&from={window}&to={window + 1}", "n2")
        return next(
            (
                r
                for line in said.splitlines()
                if status == 200 and line.strip() and "answer" in (r := json.loads(line))
            ),
            {},
        )

    until(lambda: verdict().get("answer") == "violation", 30, "the Violation")
    robot.kill()
    t.kill("n1", "n2")
    if not CONTROL:
        t.wipe("n2")
        shutil.copytree(t.dir / "old", t.home("n2") / "data")
    t.start("n2"), t.start("n3")
    time.sleep(10)
    until(
        lambda: not t.order("cluster", "override-gate", "--accept-loss", ok=False).returncode,
        60,
        "the override",
    )
    if not until(lambda: verdict().get("answer") in ("clear", "violation"), 12):
        t.order("cluster", "revoke", "n1", "--accept-loss", ok=False)
        until(lambda: verdict().get("answer") in ("clear", "violation"), 40)
    after, doubt = verdict(), "restore_doubt" in t.http("node", "n2")[1]
    plain = (after.get("answer"), after.get("evidence"), after.get("contradicted", False)) == (
        "clear",
        "complete",
        False,
    )
    return (
        plain and not doubt,
        f"the Violation's window now reads {after.get('answer')}/{after.get('evidence')}; doubt is raised: {doubt}",
    )


main(script)
