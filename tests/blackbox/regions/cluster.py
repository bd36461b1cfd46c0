"""A regional cluster on this machine, whose regions reach each other only through `Links`."""

import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import permutations
from pathlib import Path

from ..api import Api
from ..cluster import JIGSAW, ORDER_S, wait_until
from ..logs import Json
from .links import Links, Way

# For four regions: three for each node and stand-in, a relay for each way, and the pagers'.
PORTS = 200
STAND_INS_FROM = 150
START_S = 180
# Compiling is most of a small cluster's cost.
ENVIRONMENT = os.environ | {"JIGSAW_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1"}


class Regions:
    def __init__(self, folder: Path, regions: tuple[str, ...], base_port: int) -> None:
        self.folder = folder
        self.node_program = JIGSAW  # For the next node that starts.
        self.nodes = {r: [f"n{3 * i + j}" for j in (1, 2, 3)] for i, r in enumerate(regions)}
        self.homes = {node: region for region, nodes in self.nodes.items() for node in nodes}
        self.hosts = {region: region for region in regions}  # A take-over changes this.
        self._ports = {node: base_port + 3 * i for i, node in enumerate(self.homes)}
        ways = [(a, b) for a, b in permutations(self.homes, 2) if self.homes[a] != self.homes[b]]
        self._relays = {way: port for port, way in enumerate(ways, base_port + 3 * len(self.homes))}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        peer_ports = {node: port + 1 for node, port in self._ports.items()}
        self.links = Links(self._relays, peer_ports, self.homes)

    def create(self, mission: Path) -> None:
        hosts = [f"--region={region}={','.join(['127.0.0.1'] * 3)}" for region in self.nodes]
        options = [f"--mission={mission}", f"--base-port={self._ports['n1']}", *hosts]
        command = [str(JIGSAW), "cluster", "init", str(self.folder), *options]
        subprocess.run(command, check=True, env=ENVIRONMENT, stdout=subprocess.DEVNULL)
        for (caller, callee), port in self._relays.items():
            with (self.home(caller) / "node.properties").open("a") as settings:
                settings.write(f"dial.{callee}=127.0.0.1:{port}\n")
        self.start(*self.homes)
        self.await_ready(*self.homes)

    def close(self) -> None:
        self.kill(*self._processes)
        self.links.close()

    def home(self, node: str) -> Path:
        return self.folder / "nodes" / node

    def serving(self, region: str) -> list[str]:
        return self.nodes[self.hosts[region]]

    def api(self, node: str) -> Api:
        return Api(self.folder, self._ports[node] + 2)

    def document(self, region: str, route: str) -> Json:
        """From the first of the region's nodes that answers; empty if none does."""
        for node in self.serving(region):
            answer: Json = json.loads(self.api(node).get(route).strip() or "{}")
            if answer and "error" not in answer:
                return answer
        return {}

    def command(self, *words: str) -> "subprocess.CompletedProcess[str]":
        command = [str(JIGSAW), *words, "--cluster", str(self.folder), "--json"]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=ORDER_S, env=ENVIRONMENT
        )

    def ports_for_stand_ins(self) -> int:
        taken = sum(region != host for region, host in self.hosts.items())
        return self._ports["n1"] + STAND_INS_FROM + 12 * taken

    def partner(self, region: str) -> str:
        mirrors = self.document(region, f"cluster?region={region}").get("mirrors", ())
        if partners := [mirror["partner"] for mirror in mirrors if mirror["region"] == region]:
            return str(partners[0])
        raise RuntimeError(f"the status of {region} names no partner")

    def ways_out(self, region: str) -> list[Way]:
        return [way for way in self._relays if self.homes[way[0]] == region]

    def ways_in(self, region: str) -> list[Way]:
        return [way for way in self._relays if self.homes[way[1]] == region]

    @contextmanager
    def cut_off(self, region: str) -> Iterator[None]:
        with self.links.cut(self.ways_out(region) + self.ways_in(region)):
            yield

    @contextmanager
    def paused(self, *nodes: str) -> Iterator[None]:
        for node in nodes:
            self._processes[node].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                self._processes[node].send_signal(signal.SIGCONT)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            with (self.home(node) / "log").open("a") as log:
                command = [self.node_program, Path("node"), self.home(node)]
                self._processes[node] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENVIRONMENT
                )

    def kill(self, *nodes: str) -> None:
        processes = [self._processes.pop(node) for node in nodes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def wipe(self, *nodes: str) -> None:
        for node in nodes:
            shutil.rmtree(self.home(node) / "data")

    def check_running(self) -> None:
        if dead := [node for node, run in self._processes.items() if run.poll() is not None]:
            raise RuntimeError(f"{dead} stopped unasked")

    def await_ready(self, *nodes: str) -> None:
        def is_ready() -> bool:
            self.check_running()
            return all(self.api(node).get("ready") for node in nodes)

        wait_until(is_ready, f"{nodes} to be ready", START_S)
