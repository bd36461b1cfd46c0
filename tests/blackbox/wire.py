"""An agent written from docs/robot/wire-protocol.md, which can also break that page's rules."""

import base64
import hashlib
import socket
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from .cluster import now_ms
from .logs import Point

WINDOW_MS = 10_000
POSITION, COLLECT, EMIT, OFF, OTHER = 0, 1, 2, 4, 5
WELCOME, REFUSED, ACK, REJECT, PONG = 0x11, 0x12, 0x13, 0x14, 0x16
PROTOCOL, BUSY = 0, 5
ED25519_SEED_HEADER = bytes.fromhex("302e020100300506032b657004220420")


class Refused(Exception):
    """Its argument is the node's cause."""


class Event(NamedTuple):
    t: int
    at: Point
    type: int = POSITION
    amount: int = 0
    texts: tuple[str, ...] = ()


class Agent:
    def __init__(self, folder: Path, mission: str, name: str, seed: str = "") -> None:
        self.name = name
        self.log: list[Event] = []
        self._identity = _text(mission) + _text(name)
        self._key = folder / f"{name}.der"
        self._key.write_bytes(ED25519_SEED_HEADER + hashlib.sha256(_text(name + seed)).digest())
        self._digest = bytes(32)
        self._marked = 0

    def public_key(self) -> str:
        der = _openssl("pkey", "-inform", "DER", "-in", self._key, "-pubout", "-outform", "DER")
        return base64.b64encode(der[-32:]).decode()

    @contextmanager
    def connected(self, ca: Path, port: int, version: int) -> Iterator[None]:
        tls = ssl.create_default_context(cafile=ca)
        tls.check_hostname = False
        self._link = tls.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=10))
        self._link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input = self._link.makefile("rb")
        with self._link, self._input:
            binding = self._receive()[1:]
            signature = self._sign(_text("jigsaw hello 1") + self._identity + _blob(binding))
            self._send(bytes([1, version]) + self._identity + _varint(now_ms()) + signature)
            self._await(WELCOME)
            yield

    def send(self, *events: Event, urgent: bool = True) -> None:
        head = bytes([6 if urgent else 4]) + _varint(len(self.log) + 1) + _varint(len(events))
        self.log += events
        self._send(head + _encode(list(events)))

    def record(self, *events: Event) -> None:
        self.send(*events)
        self.await_ack()

    def mark(self, start: int, end: int) -> None:
        """Signs each window from `start` to `end`. The node may not have stored them yet."""
        self.send_markers(start, end)
        self.ping()
        self._await(PONG)

    def send_markers(self, start: int, end: int) -> None:
        for window in range(start // WINDOW_MS, end // WINDOW_MS):
            events = [e for e in self.log[self._marked :] if e.t < (window + 1) * WINDOW_MS]
            if events:
                self._digest = hashlib.sha256(self._digest + _encode(events)).digest()
                self._marked += len(events)
            marker = _varint(window) + _varint(self._marked) + self._digest + b"\1"
            signature = self._sign(_text("jigsaw marker 1") + self._identity + marker)
            self._send(b"\x09\1" + marker + signature)

    def allow_polling(self) -> None:
        self._send(b"\x0b\1")

    def ping(self) -> None:
        self._send(b"\2")

    def await_ack(self) -> None:
        """Returns at the next Ack that names events."""
        while self._await(ACK)[1] == 0:
            pass

    def await_marker_ack(self) -> None:
        """Returns at the next Ack that names a window and no event."""
        while (ack := self._await(ACK))[1] != 0 or ack[2] == 0:
            pass

    def _await(self, tag: int) -> bytes:
        while (frame := self._receive())[0] != tag:
            if frame[0] == REFUSED:
                raise Refused(frame[1])
            if frame[0] == REJECT:
                raise RuntimeError(f"{self.name} was rejected: {frame.hex()}")
        return frame

    def _send(self, frame: bytes) -> None:
        self._link.sendall(_blob(frame))

    def _receive(self) -> bytes:
        length = shift = 0
        while byte := self._input.read(1):
            length |= (byte[0] & 127) << shift
            shift += 7
            if byte[0] < 128:
                return self._input.read(length)
        raise ConnectionError(f"the link of {self.name} was closed")

    def _sign(self, statement: bytes) -> bytes:
        file = self._key.with_suffix(".statement")
        file.write_bytes(statement)
        key = "-keyform", "DER", "-inkey", self._key
        return _openssl("pkeyutl", "-sign", "-rawin", *key, "-in", file)


def _openssl(*words: str | Path) -> bytes:
    return subprocess.check_output(["openssl", *words])


def _encode(events: list[Event]) -> bytes:
    out, before = b"", Event(0, (0, 0))
    for event in events:
        out += bytes([event.type + 8 * bool(event.amount) + 16 * any(event.texts)])
        for change in event.t - before.t, event.at[1] - before.at[1], event.at[0] - before.at[0]:
            out += _varint(2 * change if change >= 0 else -2 * change - 1)
        out += (_varint(event.amount) if event.amount else b"") + b"".join(map(_text, event.texts))
        before = event
    return out


def _varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + _varint(n >> 7)


def _blob(data: bytes) -> bytes:
    return _varint(len(data)) + data


def _text(text: str) -> bytes:
    return _blob(text.encode())
