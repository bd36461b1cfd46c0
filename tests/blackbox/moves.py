"""Drains, rebalancings and revocations of nodes, with a fault at each step of their moves."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .cluster import Cluster, wait_until

LAST_STEPS = "move-fence", "move-finish"


def drain(cluster: Cluster, role: str) -> None:
    for step in "node-drain", "node-replace", *LAST_STEPS:
        leaver, survivor, learner = _cast(cluster)
        victim = {"leaver": leaver, "survivor": survivor, "learner": learner}[role]
        with at_step(cluster, step, victim, "cluster", "drain", leaver):
            with cluster.noted(f"cut at {step}, then empty disk", victim):
                cluster.cut_and_kill(victim, keep_disk=False)
            cluster.up(check=False)  # The drain may end meanwhile, and the leaver then stops.
        cluster.forget(leaver)


def rebalance(cluster: Cluster, role: str) -> None:
    """An old node is a leaver in some squads, and a survivor in others."""
    for step in "squads-move", *LAST_STEPS:
        old, _, learner = _cast(cluster)
        victim = {"old": old, "learner": learner}[role]
        with at_step(cluster, step, victim, "cluster", "rebalance"):
            with cluster.noted(f"cut at {step}, then empty disk", victim):
                cluster.cut_and_kill(victim, keep_disk=False)
            cluster.up()


def revoke(cluster: Cluster, role: str) -> None:
    """The stolen node is cut off, so it never hears of its revocation, and agents still reach it.

    Its disk is the one that may be lost, so a survivor keeps its own.
    """
    for step in "node-revoke", "node-replace", *LAST_STEPS:
        stolen, survivor, learner = _cast(cluster)
        victim = {"survivor": survivor, "learner": learner}[role]
        cluster.forget(stolen)
        with cluster.noted(f"theft, and a cut at {step}", stolen, victim), cluster.isolated(stolen):
            with at_step(cluster, step, victim, "cluster", "revoke", stolen):
                cluster.cut_and_kill(victim, keep_disk=role == "survivor")
            cluster.stop(stolen)
            cluster.up()
            cluster.await_health()


def _cast(cluster: Cluster) -> tuple[str, str, str]:
    """The shard's leader, another member, and a new node."""
    learner = cluster.add()
    leader = cluster.await_leader()
    return leader, next(n for n in cluster.members if n not in (leader, learner)), learner


@contextmanager
def at_step(cluster: Cluster, step: str, victim: str, *order: str) -> Iterator[None]:
    """Gives an order, enters as soon as the audit log shows the step, and then awaits its end."""
    witness = cluster.api(next(n for n in cluster.members if n != victim and n not in order))

    def times_taken() -> int:
        return sum(json.loads(entry)["action"] == step for entry in witness.stream("audit")[0])

    wait_until(lambda: witness.stream("audit")[1], "the audit log")
    before, deadline = times_taken(), time.monotonic() + 60
    with ThreadPoolExecutor(1) as pool:
        ordered = pool.submit(cluster.order, *order)
        while times_taken() <= before:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{order} never took the step {step}")
            time.sleep(0.005)
        yield
        ordered.result()
