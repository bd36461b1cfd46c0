"""A cluster that has grown to five nodes is restored from one backup, as the manual says. n4 and n5 come up a little
after the others, and the operator has meanwhile given a key's revocation again. Each node's backup is an order, so n5's
configuration has a higher revision than the cluster's. All nodes adopt it, and the revocation is gone.
With --mission the order is `mission apply`, and the shard's leaders halt. Control: all five start together.

It does not rebalance, which now gives n4 and n5 members of the groups, so that the others would wait for them.
As spares they have no backup, so they survive, with the higher revision of a later backup."""

import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path("../shared/bugs/ops").resolve()))

from opslib import CONTROL, Robot, SetUp, main, say, until, write_mission

NODES = "n1", "n2", "n3", "n4", "n5"


def script(t):
    m = t.dir / "m"
    agents = [(f"d-{i}", f"s{i}", 54.0 + i / 10, -1.5) for i in range(5)]
    starts = write_mission(m, agents)
    t.create(m / "mission.yaml")
    t.add("n4")
    t.add("n5")
    t.up()
    t.order("cluster", "backup", t.dir / "monday")
    t.order("cluster", "backup", t.dir / "tuesday")
    old = t.dir / "old"  # A robot's files, with its first key.
    shutil.copytree(t.c, old, ignore=shutil.ignore_patterns("nodes", "*.token", "ca.key"))
    t.kill(*NODES)
    t.wipe(*NODES[:3])
    for node in NODES[:3]:
        t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
    early = NODES if CONTROL else NODES[:3]
    for node in early:
        t.start(node)
    if not until(lambda: all(t.http(node, "health")[0] == 200 for node in early), 90):
        raise SetUp(str([t.http(node, "health") for node in early]))
    time.sleep(3)
    write_mission(m, agents, starts, under=100)
    words = (
        ("mission", "apply", m / "mission.yaml")
        if "--mission" in sys.argv
        else ("key", "revoke", "d-1", "--stolen", "-10s")
    )
    action = json.loads(t.order(*words, "--json").stdout.splitlines()[0])["action"]
    say(action, "has committed")
    if not CONTROL:
        for node in NODES[3:]:
            t.start(node)
    until(lambda: t.http("n5", "time")[0] == 200, 40, "n5 to start")
    time.sleep(8)
    halted = [node for node in NODES if not t.pid(node)]
    for node in halted:
        say(
            node,
            [
                line.strip()
                for line in (t.home(node) / "log").read_text().splitlines()
                if "Exception" in line or "jigsaw.shard" in line
            ][:3],
        )
    if not halted:
        kept = action in [entry["action"] for entry in t.lines("audit")]
        Robot(t, "d-1", 54.1, -1.5, folder=old)
        time.sleep(12)
        sealed = sum(
            r["answer"] == "clear"
            for r in t.windows("--rule", "limits", "--place", "d-1", ok=False).values()
        )
        ready = t.ask("cluster", "ready", "--wait", 10, ok=False)
        say("cluster ready exits", ready.returncode, ready.stderr.strip())
        return (
            not kept,
            f"all five run; the {action} is {'in' if kept else 'gone from'} the audit log, d-1's first key has since sealed {sealed} windows, and `cluster ready` exits {ready.returncode}",
        )
    version = json.loads(t.http("n5", "configuration?unconfirmed=true")[1])["mission_version"]
    for node in halted:
        t.start(node)
    time.sleep(25)
    again = [node for node in NODES if not t.pid(node)]
    verdicts = t.ask("verdicts", ok=False).returncode
    return (
        True,
        f"once n4 and n5 had started, the mission went back from version 2 to {version} and {halted} halted; started again, {again} halt; `verdicts` exits {verdicts}",
    )


main(script)
