"""A local cluster of three nodes, and the means to harm and to change it."""

import json
import os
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


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def wait_until(holds: Callable[[], bool], what: str, seconds: float = 60) -> None:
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
        self._history = history
        self._base_port = base_port
        self._relays: dict[tuple[str, str], Relay] = {}
        self._pids: dict[str, int] = {}
        self._members = list(NODES)

    def command(self, *words: str) -> list[str]:
        return [str(self.jigsaw), *words, "--cluster", str(self.folder), "--json"]

    def status(self) -> Json:
        answer = subprocess.run(self.command("status"), capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else {}

    def create(self) -> None:
        self.up()
        self.down()
        for i, (caller, callee) in enumerate(permutations(NODES, 2)):
            port = self._base_port + 50 + i
            peer_port = self._base_port + 3 * NODES.index(callee) + 1
            self._relays[caller, callee] = Relay(port, peer_port)
            with (self._home(caller) / "node.properties").open("a") as settings:
                settings.write(f"dial.{callee}=127.0.0.1:{port}\n")
        self.up()

    def down(self) -> None:
        subprocess.run(
            [self.jigsaw, "cluster", "down", self.folder], check=True, capture_output=True
        )

    def data(self, node: str) -> Path:
        return self._home(node) / "data"

    def order(self, *words: str) -> None:
        command = self.command(*words, "--reason", "a check")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def add(self, node: str) -> None:
        port = self._base_port + 3 * (int(node[1:]) - 1)
        self.order("cluster", "add", node, "--host", "127.0.0.1", "--base-port", str(port))
        self._members.append(node)
        self.up()

    def remove(self, how: str, node: str) -> None:
        self.order("cluster", how, node)
        self._members.remove(node)
        del self._pids[node]

    def await_leader(self) -> str:
        return str(self.await_health()["shards"][0]["leader"])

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
                and sum(node["state"] == "serving" for node in status["nodes"])
                >= len(self._members)
                and all(shard.get("leader") in self._members for shard in status["shards"])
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
        yield
        for relay in relays:
            relay.heal()

    def stop(self, *nodes: str) -> None:
        self._signal(signal.SIGKILL, *nodes)
        wait_until(lambda: not any(_is_running(self._pids[n]) for n in nodes), "a node to die")

    def _signal(self, number: int, *nodes: str) -> None:
        for node in nodes:
            os.kill(self._pids[node], number)

    def up(self) -> None:
        mission = self._history / "fleet" / "mission.yaml"
        options = ["--mission", str(mission), "--base-port", str(self._base_port)]
        command = [str(self.jigsaw), "cluster", "up", str(self.folder), *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self._pids = {node: int((self._home(node) / "pid").read_text()) for node in self._members}

    def _home(self, node: str) -> Path:
        return self.folder / "nodes" / node


def _is_running(pid: int) -> bool:
    threads = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True).stdout
    return threads.strip() not in (b"", b"Z")
