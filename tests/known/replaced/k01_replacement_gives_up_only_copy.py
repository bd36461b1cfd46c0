"""K1: a node is replaced while it is down, and another comes back with an empty disk.

A right product passes. The move may rightly wait for the node that is down, so its end is demanded only once that node is back.
--control: the other comes back with its disk.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path("../shared/bugs/durable").resolve()))

from lib import CONTROL, Fleet, SetUp, run, say, stop_group, until
from power import Site, acked, stored


def has_moved(audit):
    steps = [action for action in audit if action and action.startswith(("node-replace", "move-"))]
    return bool(steps) and steps[-1] in ("move-finish", "move-cancel")


def body(folder, closers):
    fleet = Fleet(folder, 200, lead=0, spots=2, past=10)
    cluster = Site(
        folder, closers, fleet.mission, nodes=6, settings="replace_after_s=5\n", power=False
    )
    player = cluster.swarm(fleet.trace, folder / "acks")
    until(
        lambda: (folder / "acks").exists() and len(acked(folder / "acks")) == len(fleet.agents),
        60,
        "acknowledgements",
    )
    agents = [agent for agent in fleet.agents if stored(cluster, "n4", agent)]
    time.sleep(3)
    cluster.kill("n6")
    say("n6 is down for 3 s")
    time.sleep(3)
    cluster.kill("n4", "n5")
    stop_group(player)
    if not CONTROL:
        cluster.wipe("n5")
    cluster.start("n5", "n6")
    say("n4 and n5 stop. n6 returns, and n5", "with its disk" if CONTROL else "with an empty disk")
    until(lambda: "move-finish" in cluster.audit("n1"), 70)
    say("audit:", *cluster.audit("n1"))
    cluster.start("n4")
    say("n4 returns with its whole disk")
    if cluster.cli("cluster", "ready", "--wait", "60").returncode:
        raise SetUp("the cluster is not ready")
    if not until(lambda: has_moved(cluster.audit("n1")), 120):
        return True, "all six nodes are ready, and a move has not ended after 120 s"
    time.sleep(5)
    confirmed, lost = acked(folder / "acks"), 0
    for agent in agents:
        answers = [answer[0] for node in cluster.nodes if (answer := stored(cluster, node, agent))]
        if not answers:
            raise SetUp("no whole answer for " + agent)
        lost += len(confirmed[agent] - set().union(*answers))
    total = sum(len(confirmed[agent]) for agent in agents)
    return (
        lost > 0,
        f"all six nodes are ready, and {lost} of {total} acknowledged events are in no node's answer",
    )


run(body)
