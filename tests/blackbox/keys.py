"""Revokes agents' keys under faults, while the old keys go on signing.

Each *guard* is an added agent, far from the fleet, and alone in reach of a site of its own name.
It records nothing, so that site is Clear exactly as far as the guard is sealed.
"""

import csv
import json
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from threading import Event

from .cluster import NODES, Cluster, now_ms, wait_until
from .fleet import epoch_ms, read_settings
from .logs import Json
from .moves import at_step
from .wire import WINDOW_MS, Agent, Refused

GUARD_RULE = "guard"
RETRY_S = 0.3
RULE = f"""\
  - {{name: {GUARD_RULE}, type: collection, places: guards.geojson, kinds: [x], within: 10s}}
"""


class Guard:
    def __init__(self, cluster: Cluster, name: str, mission: str, starts: int) -> None:
        self.name = name
        self._cluster = cluster
        self._mission = mission
        self._starts = starts

    def agent(self, key: str, node: str) -> Agent:
        folder = self._cluster.folder.with_name(f"keys-{key}-{node}")
        folder.mkdir(exist_ok=True)
        return Agent(folder, self._mission, self.name, seed=key)

    def mark(self, key: str, node: str, welcomed: list[int], until: Event | None = None) -> bool:
        """Signs every window so far, and with `until` goes on for as long as its link lasts.

        If the node lets it in, it notes when it had called.
        """
        agent, called = self.agent(key, node), now_ms()
        with (
            suppress(OSError, Refused, RuntimeError),
            agent.connected(self._cluster.folder / "ca.pem", self._cluster.port(node), 5),
        ):
            welcomed.append(called)
            agent.mark(self._starts, marked := now_ms())
            while until and not until.wait(RETRY_S):
                agent.mark(marked, marked := now_ms())
            return True
        return False

    def mark_with_new_key(self) -> None:
        wait_until(lambda: self.mark("new", NODES[0], []), "the new key to be taken")

    def seal(self, ends: int) -> bool:
        """Whether the mission's last marker was acknowledged. A node may drop one that was not."""
        agent = self.agent("new", NODES[0])
        with (
            suppress(OSError, Refused),
            agent.connected(self._cluster.folder / "ca.pem", self._cluster.port(NODES[0]), 5),
        ):
            agent.send_markers(ends - WINDOW_MS, ends)
            agent.await_marker_ack()
            return True
        return False


def keys(cluster: Cluster) -> None:
    """The shard's leader misses the order, loses its disk as it commits, or has one from before."""
    settings = read_settings(cluster.folder.with_name("fleet") / "mission.yaml")
    starts = (now_ms() // WINDOW_MS + 3) * WINDOW_MS
    guards = [Guard(cluster, f"guard-{i}", settings["name"], starts) for i in range(3)]
    _enrol(cluster, guards, starts)
    time.sleep(max(0, starts + WINDOW_MS - now_ms()) / 1000)

    with (
        _theft(cluster, guards[0]) as (victim, order, noted),
        cluster.noted("cut through a revocation", victim),
        cluster.isolated(victim),
    ):
        cluster.order(*order)
        noted["revoked"] = now_ms()
        _pass_a_window()

    with _theft(cluster, guards[1]) as (victim, order, noted):
        with at_step(cluster, "key-revoke", victim, *order):
            noted["revoked"] = now_ms()
            with cluster.noted("cut at key-revoke, then empty disk", victim):
                cluster.cut_and_kill(victim, keep_disk=False)
        noted["restarted"] = now_ms()
        cluster.up()

    with _theft(cluster, guards[2]) as (victim, order, noted):
        copy = cluster.folder.with_name("old-data")
        with cluster.paused(victim):
            shutil.copytree(cluster.data(victim), copy)
        cluster.order(*order)
        noted["revoked"] = now_ms()
        with cluster.noted("a disk from before a revocation", victim):
            cluster.put_back(victim, copy)
        noted["restarted"] = now_ms()
        cluster.up()

    ends = epoch_ms(settings["ends"])
    time.sleep(max(0, ends - now_ms()) / 1000 + 1)
    for guard in guards:
        wait_until(partial(guard.seal, ends), "the last marker's Ack")


@contextmanager
def _theft(cluster: Cluster, guard: Guard) -> Iterator[tuple[str, tuple[str, ...], Json]]:
    """The old key signs through every node, until a window has ended with all of them well."""
    victim, over = cluster.await_leader(), Event()
    welcomed: dict[str, list[int]] = {node: [] for node in NODES}
    noted: Json = {"place": guard.name, "welcomed": welcomed[victim]}

    def sign(node: str) -> None:
        while not over.wait(RETRY_S):
            guard.mark("old", node, welcomed[node], until=over)

    with ThreadPoolExecutor(len(NODES)) as pool:
        signers = [pool.submit(sign, node) for node in NODES]
        try:
            wait_until(lambda: all(welcomed.values()), "the old key to be taken")
            key = guard.agent("new", victim).public_key()
            yield (
                victim,
                ("key", "revoke", guard.name, "--stolen", str(now_ms()), "--key", key),
                noted,
            )
            cluster.await_health()
            _pass_a_window()
        finally:
            over.set()
    for signer in signers:
        signer.result()
    cluster.revocations.append(noted | {"renewed": now_ms()})
    guard.mark_with_new_key()


def _pass_a_window() -> None:
    time.sleep((WINDOW_MS - now_ms() % WINDOW_MS) / 1000 + 3)


def _enrol(cluster: Cluster, guards: list[Guard], starts: int) -> None:
    files = cluster.folder.with_name("guarded")
    skipped = shutil.ignore_patterns("*.jsonl")
    shutil.copytree(cluster.folder.with_name("fleet"), files, ignore=skipped)
    sites = []
    with (files / "roster.csv").open(newline="") as roster:
        columns = next(csv.reader(roster))
    with (files / "roster.csv").open("a", newline="") as roster:
        rows = csv.DictWriter(roster, columns, lineterminator="\n")
        for lon, guard in enumerate(guards, 1):
            rows.writerow(
                {
                    "agent": guard.name,
                    "squad": "guards",
                    "region": "guards",
                    "lat": 1,
                    "lon": lon,
                    "max_speed": 1,
                    "kinds": "x",
                    "sensor_range": 100,
                    "key": guard.agent("old", NODES[0]).public_key(),
                }
            )
            shape = {"type": "Point", "coordinates": [lon, 1]}
            sites.append({"type": "Feature", "id": guard.name, "geometry": shape})
    places = {"type": "FeatureCollection", "features": sites}
    (files / "guards.geojson").write_text(json.dumps(places))
    with (files / "mission.yaml").open("a") as mission:
        mission.write(RULE)
    cluster.order("mission", "apply", str(files / "mission.yaml"), "--from", str(starts))
