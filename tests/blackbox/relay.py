"""Carries the traffic between nodes, so that one can be cut off."""

import socket
from contextlib import suppress
from multiprocessing import get_context
from threading import Thread


class Relay:
    """Forwards one loopback port to another. While cut it is silent, and loses what it is sent.

    Each has a process of its own, so that neither the readers nor the other relays delay it.
    """

    def __init__(self, port: int, target: int) -> None:
        self.port = port
        self._target = target
        self._listener = socket.create_server(("127.0.0.1", port))
        processes = get_context("fork")
        self._whole = processes.Event()
        self._whole.set()
        self._cuts = 0
        processes.Process(target=self._accept, daemon=True).start()
        self._listener.close()  # That process has its own.

    def cut(self) -> None:
        self._cuts += 1
        self._whole.clear()

    def heal(self) -> None:
        """Both of its ends may have been cut off."""
        self._cuts -= 1
        if not self._cuts:
            self._whole.set()

    def _accept(self) -> None:
        while True:
            caller, _ = self._listener.accept()
            Thread(target=self._connect, args=(caller,), daemon=True).start()

    def _connect(self, caller: socket.socket) -> None:
        with (
            suppress(OSError),
            caller,
            socket.create_connection(("127.0.0.1", self._target)) as node,
        ):
            back = Thread(target=self._carry, args=(node, caller), daemon=True)
            back.start()
            self._carry(caller, node)
            back.join()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 18)) and self._whole.is_set():
                sink.sendall(data)
        self._whole.wait()
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
