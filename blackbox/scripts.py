"""What is done to a cluster while it is under load."""

import shutil
import time
from collections.abc import Callable

from .cluster import JIGSAW, NODES, Cluster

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
        cluster.stop(copied)
        shutil.rmtree(cluster.data(copied))
        copy.rename(cluster.data(copied))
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


def operations(cluster: Cluster) -> None:
    """Backs up, rebalances, revokes and drains. Only one of the first nodes remains."""
    _pause_two(cluster, cluster.await_leader())
    _kill(cluster, cluster.await_leader())
    cluster.await_health()
    with cluster.noted("backup"):
        cluster.order("cluster", "backup", str(cluster.folder.with_name("backup")))
    with cluster.noted("rebalance"):
        cluster.add("n4")
        cluster.order("cluster", "rebalance")
    stolen = cluster.await_leader()
    with cluster.noted("revoke", stolen):
        cluster.remove("revoke", stolen)
        cluster.await_health()
    drained = next(node for node in NODES if node != stolen)
    with cluster.noted("drain"):
        cluster.add("n5")
        cluster.remove("drain", drained)
    _kill(cluster, cluster.await_leader())


def retention(cluster: Cluster) -> None:
    cluster.order("retention", "5s")
    faults(cluster)


SCRIPTS: dict[str, Callable[[Cluster], None]] = {
    script.__name__: script for script in (faults, upgrade, operations, retention)
}


def _kill(cluster: Cluster, node: str) -> None:
    with cluster.noted("kill", node):
        cluster.stop(node)
        time.sleep(FAULT_S)
    cluster.up()


def _cut_and_empty(cluster: Cluster, node: str) -> None:
    """Whatever the node acknowledged on its own is lost."""
    with cluster.noted("cut, then empty disk", node), cluster.isolated(node):
        time.sleep(3)
        cluster.stop(node)
        shutil.rmtree(cluster.data(node))
    cluster.up()


def _pause_two(cluster: Cluster, leader: str) -> None:
    others = [node for node in NODES if node != leader]
    with cluster.paused(*others), cluster.noted("pause", *others):
        time.sleep(FAULT_S)
