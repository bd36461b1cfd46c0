"""A local cluster of three nodes, and the faults that are done to it."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import permutations
from pathlib import Path

from .logs import Json
from .relay import Relay

JIGSAW = Path(__file__).resolve().parent.parent / "jigsaw"
NODES = "n1", "n2", "n3"
FAULT_S = 12  # Longer than a window, so that verdicts fall due during each fault.


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def wait_until(holds: Callable[[], bool], what: str, seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.2)


class Cluster:
    def __init__(self, history: Path, base_port: int) -> None:
        self.folder = history / "cluster"
        self.faults: list[Json] = []
        self._history = history
        self._base_port = base_port
        self._relays: dict[tuple[str, str], Relay] = {}
        self._pids: dict[str, int] = {}
        self._backed_up = ""

    def command(self, *words: str) -> list[str]:
        return [str(JIGSAW), *words, "--cluster", str(self.folder), "--json"]

    def status(self) -> Json:
        answer = subprocess.run(self.command("status"), capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else {}

    def create(self) -> None:
        self._up()
        self.down()
        for i, (caller, callee) in enumerate(permutations(NODES, 2)):
            port = self._base_port + 50 + i
            peer_port = self._base_port + 3 * NODES.index(callee) + 1
            self._relays[caller, callee] = Relay(port, peer_port)
            with (self._home(caller) / "node.properties").open("a") as settings:
                settings.write(f"dial.{callee}=127.0.0.1:{port}\n")
        self._up()

    def down(self) -> None:
        subprocess.run([JIGSAW, "cluster", "down", self.folder], check=True, capture_output=True)

    def suffer(self) -> None:
        """Does each fault in turn, to the shard's leader, once the last has been repaired."""
        for fault in (
            self._kill,
            self._pause,
            self._cut,
            self._cut_and_empty,
            self._old_disk,
            self._pause_two,
            self._restart_all,
        ):
            fault(self.await_health()["shards"][0]["leader"])

    def await_health(self) -> Json:
        status: Json = {}

        def is_healthy() -> bool:
            nonlocal status
            if dead := [node for node, pid in self._pids.items() if not _is_running(pid)]:
                raise RuntimeError(f"{dead} stopped unasked")
            status = self.status()
            return (
                bool(status)
                and not status["short_of_copies"]
                and all(node["state"] == "serving" for node in status["nodes"])
                and all(shard.get("leader") for shard in status["shards"])
            )

        wait_until(is_healthy, "three copies of everything")
        return status

    def _kill(self, node: str) -> None:
        with self._noted("kill", node):
            self._stop(node)
            time.sleep(FAULT_S)
        self._up()

    def _pause(self, node: str) -> None:
        with self._noted("pause", node), self._paused(node):
            shutil.copytree(self._home(node) / "data", self._history / "old-data")
            self._backed_up = node
            time.sleep(FAULT_S)

    def _cut(self, node: str) -> None:
        with self._noted("cut", node), self._isolated(node):
            time.sleep(FAULT_S)

    def _cut_and_empty(self, node: str) -> None:
        """Whatever the node acknowledged on its own is lost."""
        with self._noted("cut, then empty disk", node), self._isolated(node):
            time.sleep(3)
            self._stop(node)
            shutil.rmtree(self._home(node) / "data")
        self._up()

    def _old_disk(self, _leader: str) -> None:
        node = self._backed_up
        with self._noted("old disk", node):
            self._stop(node)
            shutil.rmtree(self._home(node) / "data")
            (self._history / "old-data").rename(self._home(node) / "data")
        self._up()

    def _pause_two(self, leader: str) -> None:
        others = [node for node in NODES if node != leader]
        with self._paused(*others), self._noted("pause", *others):
            time.sleep(FAULT_S)

    def _restart_all(self, _leader: str) -> None:
        with self._noted("restart", *NODES):
            self._stop(*NODES)
            self._up()

    @contextmanager
    def _noted(self, kind: str, *nodes: str) -> Iterator[None]:
        print(f"{time.strftime('%T')} {kind}: {' '.join(nodes)}", flush=True)
        began = now_ms()
        yield
        self.faults.append({"kind": kind, "nodes": nodes, "from": began, "to": now_ms()})

    @contextmanager
    def _paused(self, *nodes: str) -> Iterator[None]:
        self._signal(signal.SIGSTOP, *nodes)
        try:
            yield
        finally:
            self._signal(signal.SIGCONT, *nodes)

    @contextmanager
    def _isolated(self, node: str) -> Iterator[None]:
        relays = [relay for ends, relay in self._relays.items() if node in ends]
        for relay in relays:
            relay.cut()
        yield
        for relay in relays:
            relay.heal()

    def _stop(self, *nodes: str) -> None:
        self._signal(signal.SIGKILL, *nodes)
        wait_until(lambda: not any(_is_running(self._pids[n]) for n in nodes), "a node to die")

    def _signal(self, number: int, *nodes: str) -> None:
        for node in nodes:
            os.kill(self._pids[node], number)

    def _up(self) -> None:
        mission = self._history / "fleet" / "mission.yaml"
        options = ["--mission", str(mission), "--base-port", str(self._base_port)]
        command = [str(JIGSAW), "cluster", "up", str(self.folder), *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self._pids = {node: int((self._home(node) / "pid").read_text()) for node in NODES}

    def _home(self, node: str) -> Path:
        return self.folder / "nodes" / node


def _is_running(pid: int) -> bool:
    threads = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True).stdout
    return threads.strip() not in (b"", b"Z")
