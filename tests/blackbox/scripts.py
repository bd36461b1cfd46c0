"""What is done to a cluster while it is under load."""

import shutil
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from .clocks import clocks
from .cluster import JIGSAW, NODES, ORDER_S, Cluster
from .keys import keys
from .moves import drain, rebalance, revoke

FAULT_S = 12  # Longer than a window, so that verdicts fall due during each fault.


def faults(cluster: Cluster) -> None:
    """Does each fault in turn, to the shard's leader, once the last has been repaired."""
    _kill(cluster, cluster.await_leader())

    copied, copy = cluster.await_leader(), cluster.folder.with_name("old-data")
    with cluster.noted("pause", copied), cluster.paused(copied):
        shutil.copytree(cluster.data(copied), copy)
        time.sleep(FAULT_S)

    leader = cluster.await_leader()
    with cluster.noted("cut", leader), cluster.isolated(leader):
        time.sleep(FAULT_S)

    _cut_and_empty(cluster, cluster.await_leader())

    cluster.await_health()
    with cluster.noted("old disk", copied):
        cluster.put_back(copied, copy)
    cluster.up()

    _pause_two(cluster, cluster.await_leader())

    cluster.await_health()
    with cluster.noted("restart", *NODES):
        cluster.stop(*NODES)
        cluster.up()


def upgrade(cluster: Cluster) -> None:
    """Upgrades the nodes under running agents, and has each node refilled by the other two."""
    time.sleep(FAULT_S)
    with cluster.noted("upgrade", *NODES):
        cluster.down()
        cluster.jigsaw = JIGSAW
        cluster.up()
    _kill(cluster, cluster.await_leader())
    for node in NODES:
        cluster.await_health()
        _cut_and_empty(cluster, node)
    _pause_two(cluster, cluster.await_leader())


def rolling(cluster: Cluster) -> None:
    """Upgrades node by node, goes back, upgrades again and finalizes. The agents stay old."""
    old = cluster.jigsaw
    for release in JIGSAW, old, JIGSAW:
        for node in NODES:
            _change_release(cluster, node, release)
            if node == NODES[1]:
                _expect_refusal(cluster.command("cluster", "finalize", "--reason=early"), "runs")
    cluster.order("cluster", "finalize")
    time.sleep(FAULT_S)
    with cluster.noted("old release", NODES[0]):
        cluster.stop(NODES[0])
        _expect_refusal([str(old), "node", str(cluster.data(NODES[0]).parent)], "finalized")
        cluster.up()
    cluster.await_health()
    _cut_and_empty(cluster, NODES[1])


def _change_release(cluster: Cluster, node: str, release: Path) -> None:
    with cluster.noted("upgrade" if release == JIGSAW else "go back", node):
        cluster.stop(node)
        cluster.jigsaw = release
        cluster.up()
    subprocess.run([release, "cluster", "ready", "--cluster", cluster.folder], check=True)
    time.sleep(FAULT_S)


def _expect_refusal(command: list[str], cause: str) -> None:
    given = subprocess.run(command, capture_output=True, text=True, timeout=ORDER_S)
    print(given.stderr.strip().rsplit("\n", 1)[-1], flush=True)
    if given.returncode != 2 or cause not in given.stderr:
        raise RuntimeError(f"{command[1:3]} exited {given.returncode}: {given.stderr}")


def retention(cluster: Cluster) -> None:
    cluster.order("retention", "5s")
    with cluster.noted("backup"):
        cluster.order("cluster", "backup", str(cluster.folder.with_name("backup")))
    faults(cluster)


SCRIPTS: dict[str, Callable[[Cluster], None]] = {
    **{script.__name__: script for script in (faults, retention, upgrade, rolling, clocks, keys)},
    **{f"drain-{role}": partial(drain, role=role) for role in ("leaver", "survivor", "learner")},
    **{f"rebalance-{role}": partial(rebalance, role=role) for role in ("old", "learner")},
    **{f"revoke-{role}": partial(revoke, role=role) for role in ("survivor", "learner")},
}


def _kill(cluster: Cluster, node: str) -> None:
    with cluster.noted("kill", node):
        cluster.stop(node)
        time.sleep(FAULT_S)
    cluster.up()


def _cut_and_empty(cluster: Cluster, node: str) -> None:
    with cluster.noted("cut, then empty disk", node):
        cluster.cut_and_kill(node, keep_disk=False)
    cluster.up()


def _pause_two(cluster: Cluster, leader: str) -> None:
    others = [node for node in NODES if node != leader]
    with cluster.paused(*others), cluster.noted("pause", *others):
        time.sleep(FAULT_S)
