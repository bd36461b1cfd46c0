"""Two nodes are revoked one after the other. The second order is taken too early, and the cluster never serves again.

A right product passes. A revocation replaces the read token, so this reads it again.
n1 is revoked, and the spare n4 takes its work. Each of n4's syncs takes DELAY_MS (default 1,500), until the second order.
`cluster revoke n2` is refused ("replace that node first"), and is repeated until it is taken.
--dead: n1 is not revoked. It is down until the spare begins to replace it, and then returns with its disk.
--control: `cluster ready` runs before `cluster revoke n2`.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path("../shared/bugs/durable").resolve()))

from lib import CONTROL, Disk, Fleet, SetUp, run, say, until
from power import Site

DELAY_MS = int(os.environ.get("DELAY_MS", 1500))
DEAD = "--dead" in sys.argv


def body(folder, closers):
    fleet = Fleet(folder, 0, lead=-10, past=30)
    cluster, disk = (
        Site(folder, closers, fleet.mission, settings="replace_after_s=5\n" * DEAD, power=False),
        Disk(folder),
    )
    cluster.env = cluster.env | disk.env
    cluster.add()
    cluster.swarm(fleet.trace, folder / "acks").wait(90)
    cluster.ready()
    decided = until(
        lambda: sum(r["answer"] != "unknown" for r in cluster.whole("n3", "verdicts") or []),
        40,
        "verdicts",
    )
    say(decided, "decided records.", "Killing n1" if DEAD else "Revoking n1")
    disk.set(cluster.data("n4"), sync_ms=DELAY_MS)
    if DEAD:
        cluster.kill("n1")
        until(lambda: "node-replace" in cluster.audit("n3"), 30, "n1's replacement")
        cluster.start("n1")
    else:
        cluster.order("cluster", "revoke", "n1")
    if CONTROL and cluster.cli("cluster", "ready", "--wait", "90").returncode:
        raise SetUp("not ready")
    for _ in range(40):
        done = cluster.order("cluster", "revoke", "n2", check=False)
        say("revoke n2:", done.returncode, done.stderr.splitlines()[0])
        if not done.returncode:
            break
    else:
        raise SetUp("n2 was never revoked")
    disk.heal()
    cluster.token = (cluster.dir / "secrets" / "read.token").read_text().strip()
    left = ["n1"] * DEAD + ["n3", "n4"]

    def answers():
        return any(cluster.whole(node, "verdicts") for node in left)

    time.sleep(3)
    if until(answers, 20):
        return False, "the cluster serves after n2's revocation"
    say("no verdicts for 20 s:", *[cluster.get(node, "ready")[1] for node in left])
    cluster.kill(*left)
    cluster.start(*left)
    until(lambda: all(cluster.get(node, "gate")[0] == 200 for node in left), 60, "the restart")
    time.sleep(3)
    done = cluster.order("cluster", "override-gate", "--accept-loss", check=False)
    say("after a restart, override-gate:", done.returncode, done.stdout, done.stderr)
    if until(answers, 15):
        return True, "the cluster served only after a restart and an override"
    say(*[cluster.get(node, "ready")[1] for node in left])
    return True, (
        f"`revoke n2` exited 0; {', '.join(left)} are healthy, and `verdicts` exits {cluster.cli('verdicts').returncode}, "
        "also after a restart and override-gate"
    )


run(body)
