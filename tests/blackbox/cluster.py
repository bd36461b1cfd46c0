"""A local cluster of three nodes, and the means to harm and to change it."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import permutations
from pathlib import Path

from .api import Api
from .logs import Json
from .relay import Relay

JIGSAW = Path(os.environ.get("JIGSAW", Path(__file__).resolve().parents[2] / "jigsaw"))
NODES = "n1", "n2", "n3"
ALL_NODES = *NODES, "n4", "n5", "n6", "n7"
PORTS = 70  # Three for each node, and a relay for each pair, each way.
CUT_S = 3
ORDER_S = 90
DONE = "holds nothing, but stays on", "is already revoked"  # The order has been carried out.


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def wait_until(holds: Callable[[], object], what: str, seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.2)


class Cluster:
    def __init__(self, history: Path, base_port: int, jigsaw: Path = JIGSAW) -> None:
        self.jigsaw = jigsaw
        self.folder = history / "cluster"
        self.faults: list[Json] = []
        self.revocations: list[Json] = []
        self.members = list(NODES)
        self._history = history
        self._base_port = base_port
        self._relays: dict[tuple[str, str], Relay] = {}
        self._pids: dict[str, int] = {}
        self._added = iter(ALL_NODES[len(NODES) :])

    def command(self, *words: str) -> list[str]:
        return [str(self.jigsaw), *words, "--cluster", str(self.folder), "--json"]

    def port(self, node: str) -> int:
        """For agents. The next is for peers, and the next for HTTP."""
        return self._base_port + 3 * ALL_NODES.index(node)

    def api(self, node: str) -> Api:
        return Api(self.folder, self.port(node) + 2)

    def status(self) -> Json:
        for node in self.members:
            status = json.loads(self.api(node).get("cluster").strip() or "{}")
            if "shards" in status:
                return dict(status)
        return {}

    def create(self) -> None:
        self.up()
        self.down()
        ports = enumerate(permutations(ALL_NODES, 2), self._base_port + 3 * len(ALL_NODES))
        self._relays = {ends: Relay(port, self.port(ends[1]) + 1) for port, ends in ports}
        for node in NODES:
            self._dial_through_relays(node)
        self.up()

    def _dial_through_relays(self, node: str) -> None:
        with (self._home(node) / "node.properties").open("a") as settings:
            for (caller, callee), relay in self._relays.items():
                if caller == node:
                    settings.write(f"dial.{callee}=127.0.0.1:{relay.port}\n")

    def down(self) -> None:
        subprocess.run(
            [self.jigsaw, "cluster", "down", self.folder], check=True, capture_output=True
        )

    def data(self, node: str) -> Path:
        return self._home(node) / "data"

    def order(self, *words: str) -> None:
        """Exit code 4 asks for the order to be given again, though it may have committed."""
        command = self.command(*words, "--reason", "a check")
        for _ in range(2):
            given = subprocess.run(command, capture_output=True, text=True, timeout=ORDER_S)
            sys.stderr.write(given.stderr)
            if any(answer in given.stderr for answer in DONE):
                return
            if given.returncode != 4:
                break
        given.check_returncode()

    def add(self) -> str:
        node = next(self._added)
        port = str(self.port(node))
        self.order("cluster", "add", node, "--host", "127.0.0.1", "--base-port", port)
        self._dial_through_relays(node)
        self.members.append(node)
        self.up()
        return node

    def forget(self, node: str) -> None:
        self.members.remove(node)

    def await_leader(self) -> str:
        return str(self.await_health()["shards"][0]["leader"])

    def await_health(self) -> Json:
        status: Json = {}

        def is_healthy() -> bool:
            nonlocal status
            if dead := [node for node in self.members if not _is_running(self._pids[node])]:
                raise RuntimeError(f"{dead} stopped unasked")
            status = self.status()
            return (
                bool(status)
                and not status["short_of_copies"]
                and sum(node["state"] == "serving" for node in status["nodes"]) >= len(self.members)
                and all(shard.get("leader") in self.members for shard in status["shards"])
            )

        wait_until(is_healthy, "three copies of everything")
        return status

    @contextmanager
    def noted(self, kind: str, *nodes: str) -> Iterator[None]:
        print(f"{time.strftime('%T')} {kind}: {' '.join(nodes)}", flush=True)
        began = now_ms()
        yield
        self.faults.append({"kind": kind, "nodes": nodes, "from": began, "to": now_ms()})

    @contextmanager
    def paused(self, *nodes: str) -> Iterator[None]:
        self._signal(signal.SIGSTOP, *nodes)
        try:
            yield
        finally:
            self._signal(signal.SIGCONT, *nodes)

    @contextmanager
    def isolated(self, node: str) -> Iterator[None]:
        relays = [relay for ends, relay in self._relays.items() if node in ends]
        for relay in relays:
            relay.cut()
        try:
            yield
        finally:
            for relay in relays:
                relay.heal()

    def cut_and_kill(self, node: str, keep_disk: bool) -> None:
        """Whatever the node acknowledged on its own is lost with its disk."""
        with self.isolated(node):
            time.sleep(CUT_S)
            self.stop(node)
            if not keep_disk:
                shutil.rmtree(self.data(node))

    def put_back(self, node: str, copy: Path) -> None:
        self.stop(node)
        shutil.rmtree(self.data(node))
        copy.rename(self.data(node))

    def stop(self, *nodes: str) -> None:
        """A node that has left the cluster may have stopped itself."""
        self._signal(signal.SIGKILL, *(n for n in nodes if _is_running(self._pids[n])))
        wait_until(lambda: not any(_is_running(self._pids[n]) for n in nodes), "a node to die")

    def _signal(self, number: int, *nodes: str) -> None:
        for node in nodes:
            os.kill(self._pids[node], number)

    def up(self, check: bool = True, **environment: str) -> None:
        command = [str(self.jigsaw), "cluster", "up", str(self.folder)]
        if not self.folder.exists():
            mission = self._history / "fleet" / "mission.yaml"
            command += ["--mission", str(mission), "--base-port", str(self._base_port)]
        subprocess.run(
            command, check=check, stdout=subprocess.DEVNULL, env=os.environ | environment
        )
        for node in self.members:
            if (pid := self._home(node) / "pid").exists():
                self._pids[node] = int(pid.read_text())

    def _home(self, node: str) -> Path:
        return self.folder / "nodes" / node


def _is_running(pid: int) -> bool:
    threads = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True).stdout
    return threads.strip() not in (b"", b"Z")
