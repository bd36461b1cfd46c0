#!/usr/bin/env python3
"""After the override and the revocation, a running agent does not send again the acknowledged events that the cluster has lost. Its places stay Unknown.

Steps: n3 is down, and a copy of n2's `data/` is kept. A robot's emission is acknowledged. n1 burns, and n2 comes back with its old
`data/`. The operator follows "Overriding the gate" to its end: the override, and `cluster revoke n1 --accept-loss`. The agent runs throughout.

Expected (step 4 of that procedure): evidence queries are answered, and the emission is stored again, with no added node.
--control starts n1 with an empty disk, in place of the override and the revocation.
"""

from borrow import borrow

borrow("operator")
from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}])
    t.create()
    robot = Robot(t, "d-1").ready()
    until(
        lambda: any(r["answer"] == "clear" for r in t.lines("verdicts", "--rule", "radio")),
        60,
        "a Clear",
    )
    t.kill("n3")
    os.kill(t.pid("n2"), signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(t.home("n2") / "data", t.dir / "old")
    os.kill(t.pid("n2"), signal.SIGCONT)
    robot.send(type="emit", amount=10)
    has_it = lambda: any('"emit"' in t.http("evidence?agent=d-1", node)[1] for node in ("n2", "n3"))
    until(has_it, 30, "the emission to be stored")
    time.sleep(2)
    t.kill("n1", "n2")
    t.wipe("n1", "n2")
    shutil.copytree(t.dir / "old", t.home("n2") / "data")
    t.start("n2"), t.start("n3")
    if CONTROL:
        t.start("n1")
    else:
        time.sleep(8)
        until(
            lambda: not t.order("cluster", "override-gate", "--accept-loss", ok=False).returncode,
            60,
            "the override",
        )
        t.order("cluster", "revoke", "n1", "--accept-loss")
    if until(has_it, 45):
        return False, "the emission is stored again"
    queries = [t.http("evidence?agent=d-1", node) for node in ("n2", "n3")]
    say([(status, said[-200:]) for status, said in queries])
    t.order("cluster", "add", "n4", "--host", "127.0.0.1", "--base-port", t.port("n4"))
    t.start("n4")
    return (
        True,
        f"45 s after the revocation the emission is still gone, and evidence queries get {[status for status, _ in queries]}; adding a node mends it: {bool(until(has_it, 40))}",
    )


main(script)
