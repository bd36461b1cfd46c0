"""Gives one node at a time a wrong clock, by libfaketime."""

import time
from pathlib import Path

from .cluster import NODES, Cluster, wait_until

WRONG_S = 12
OFFSETS_S = 3600, -3600, 8, -8


def clocks(cluster: Cluster) -> None:
    """The leader's clock leaps each way. At last it starts with a wrong one and an empty disk."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
    if library is None:
        raise RuntimeError("a wrong clock needs libfaketime")

    def start(node: str) -> None:
        cluster.up(
            LD_PRELOAD=str(library),
            FAKETIME_TIMESTAMP_FILE=str(_offset_file(cluster, node)),
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
        )

    for node in NODES:
        _offset_file(cluster, node).write_text("+0")
        cluster.await_health()
        with cluster.noted("kill", node):
            cluster.stop(node)
        start(node)
    for offset_s in OFFSETS_S:
        leader = cluster.await_leader()
        with cluster.noted(f"clock {offset_s:+} s", leader):
            _set_offset(cluster, leader, offset_s)
            time.sleep(WRONG_S)
        _set_offset(cluster, leader, 0)
    leader = cluster.await_leader()
    with cluster.noted("wrong clock, cut, then empty disk", leader):
        _set_offset(cluster, leader, OFFSETS_S[0])
        cluster.cut_and_kill(leader, keep_disk=False)
        start(leader)


def _set_offset(cluster: Cluster, node: str, offset_s: int) -> None:
    """Returns once `status` shows it, which proves that the fault is real."""
    draft = _offset_file(cluster, node).with_suffix(".new")
    draft.write_text(f"{offset_s:+}")
    draft.replace(_offset_file(cluster, node))

    def is_shown() -> bool:
        offsets = {n["node"]: n.get("clock_offset_ms") for n in cluster.status().get("nodes", ())}
        return offsets.get(node) is not None and abs(offsets[node] - offset_s * 1000) < 1000

    wait_until(is_shown, f"the clock of {node}")


def _offset_file(cluster: Cluster, node: str) -> Path:
    return cluster.folder.with_name(f"clock-{node}")
