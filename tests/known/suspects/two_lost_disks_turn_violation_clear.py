#!/usr/bin/env python3
"""Two disks are lost while the third node is down. A Violation that was shown comes back as a plain Clear, where the manual says Unknown.

Steps: n3 is down. A stored robot is switched on and breaks a zone's budget, which n1 and n2 show. It is switched off. n1 and n2 lose
`data/`. All three are started, and `cluster resume` is given if `status` asks for it.

Expected ("none gives a false Clear", and a verdict "whose events are gone is Unknown"): the window is not a plain Clear
before that robot has been heard again. --control has that robot in service.
"""

from borrow import borrow

borrow("operator")
from rig import *


def script(t):
    write_mission(
        t.m, [{"agent": "d-1", "state": ""}, {"agent": "d-2", "state": "" if CONTROL else "stored"}]
    )
    t.create()
    robot = [Robot(t, name) for name in ("d-1", "d-2")][1].ready()
    until(
        lambda: any(r["answer"] == "clear" for r in t.lines("verdicts", "--rule", "radio")),
        60,
        "a Clear",
    )
    t.kill("n3")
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
    t.wipe("n1", "n2")
    t.up(ok=False)
    if asked := bool(until(lambda: "restore_doubt" in t.http("node", "n3")[1], 8)):
        until(lambda: not t.order("cluster", "resume", ok=False).returncode, 60, "`cluster resume`")
    until(lambda: verdict().get("answer") in ("clear", "violation"), 25)
    after = until(verdict, 20, "the window's record")
    plain = (after["answer"], after.get("evidence"), after.get("contradicted", False)) == (
        "clear",
        "complete",
        False,
    )
    return (
        plain,
        f"the Violation's window now reads {after['answer']}/{after.get('evidence')}; the cluster asked for `cluster resume`: {asked}",
    )


main(script)
