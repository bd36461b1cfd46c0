"""A real Mosquitto, a real cluster and a real gateway, all on loopback.

$JIGSAW names another build, and $BASE_PORT the first of a dozen ports to take.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Self, TypeVar

T = TypeVar("T")
Json = dict[str, Any]
# A topic and a payload.
Message = tuple[bytes, bytes]

ROOT = Path(__file__).resolve().parents[2]
JIGSAW = os.environ.get("JIGSAW", str(ROOT / "jigsaw"))
BASE_PORT = int(os.environ.get("BASE_PORT", "19000"))
BROKER_PORT = BASE_PORT + 10
TLS_PORT = BASE_PORT + 11


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def pinned(cpus: str) -> list[str]:
    return ["taskset", "-c", cpus] if cpus else []


def wait_for(what: str, condition: Callable[[], T], patience_s: float = 60) -> T:
    deadline = time.monotonic() + patience_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {patience_s} s for {what}")
        time.sleep(0.2)
    return result


class Program:
    """A process that can be killed and started again, and whose output goes to one file."""

    def __init__(self, command: Iterable[object], log: Path) -> None:
        self.command, self.log = [str(word) for word in command], log
        self.running: subprocess.Popen[bytes] | None = None

    def start(self) -> Self:
        with open(self.log, "a") as out:
            self.running = subprocess.Popen(self.command, stdout=out, stderr=out)
        return self

    @property
    def process(self) -> subprocess.Popen[bytes]:
        assert self.running
        return self.running

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        if self.running and self.process.poll() is None:
            self.process.send_signal(how)
            self.process.wait(60)

    def said(self) -> str:
        return self.log.read_text()


class Broker(Program):
    def __init__(self, folder: Path, settings: str = "", cpus: str = "") -> None:
        config = folder / "mosquitto.conf"
        config.write_text(
            f"per_listener_settings true\nuser root\nset_tcp_nodelay true\nmax_queued_messages 0\n"
            f"listener {BROKER_PORT} 127.0.0.1\nallow_anonymous true\n{settings}"
        )
        program = shutil.which("mosquitto") or "/usr/sbin/mosquitto"
        super().__init__([*pinned(cpus), program, "-c", config], folder / "mosquitto.log")

    def start(self) -> Self:
        super().start()
        wait_for("the broker", self.listens, 10)
        return self

    def listens(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", BROKER_PORT)) == 0


class Cluster:
    def __init__(self, folder: Path, cpus: str = "") -> None:
        self.folder, self.path, self.cpus = folder, folder / "c", cpus

    def up(self) -> None:
        options = ["--mission", str(self.folder / "mission.yaml"), "--base-port", str(BASE_PORT)]
        command = [*pinned(self.cpus), JIGSAW, "cluster", "up", str(self.path), *options]
        subprocess.run(command, check=True, capture_output=True)

    def down(self) -> None:
        subprocess.run([JIGSAW, "cluster", "down", self.path], capture_output=True)

    def kill_node(self, name: str) -> None:
        os.kill(self.pid_of(name), signal.SIGKILL)

    def pid_of(self, name: str) -> int:
        folder = str(self.path / "nodes" / name).encode()
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if folder in (process / "cmdline").read_bytes().split(b"\0"):
                    return int(process.name)
            except OSError:
                continue
        raise AssertionError(f"{name} is not running")

    def run(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [JIGSAW, *map(str, words), "--cluster", str(self.path)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert not check or done.returncode == 0, f"{words}: {done.stderr}"
        return done

    def records(self, *words: object) -> list[Json]:
        return [json.loads(line) for line in self.run(*words, "--json").stdout.splitlines()]

    def gateway(self, file: str = "gateway.yaml", cpus: str = "") -> Program:
        command = [JIGSAW, "gateway", "run", self.folder / file, "--cluster", self.path]
        return Program([*pinned(cpus), *command], self.folder / f"{file}.log")


class Publisher:
    """Enough of MQTT 3.1.1 to publish at QoS 1, far faster than a general client in Python."""

    def __init__(self) -> None:
        self.link = socket.create_connection(("127.0.0.1", BROKER_PORT))
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.packet_id = 0
        self.link.sendall(packet(0x10, field(b"MQTT") + b"\x04\x02\0\0" + field(b"")))
        if self.link.recv(4) != b"\x20\x02\0\0":
            raise ConnectionError("the broker refuses the publisher")
        threading.Thread(target=self.drop_answers, daemon=True).start()

    def drop_answers(self) -> None:
        try:
            while self.link.recv(1 << 16):
                time.sleep(0.02)
        except OSError:
            return

    def send(self, messages: Iterable[Message]) -> None:
        packets = []
        for topic, payload in messages:
            self.packet_id = self.packet_id % 0xFFFF + 1
            packets.append(packet(0x32, field(topic) + self.packet_id.to_bytes(2) + payload))
        self.link.sendall(b"".join(packets))

    def close(self) -> None:
        self.link.close()


def field(content: bytes) -> bytes:
    return len(content).to_bytes(2) + content


def packet(kind: int, body: bytes) -> bytes:
    head, left = bytearray([kind]), len(body)
    while left > 0x7F:
        head.append(left & 0x7F | 0x80)
        left >>= 7
    head.append(left)
    return bytes(head) + body
