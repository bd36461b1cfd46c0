"""Times the least that a live wait needs of this machine, while it is idle."""

import os
import socket
import tempfile
import time
from collections.abc import Callable

from .waits import quantile

# On the agent; on two replicas at once; on two members of the shard at once.
SYNCS = 3

# To a replica, to a second one and back, to the leader, to a follower and back, and to the reader.
HOPS = 7

TRIES = 300


def timed_ms(step: Callable[[], object]) -> float:
    # After a pause the other side has to be woken, as it has for a real breach.
    time.sleep(0.001)
    began = time.perf_counter()
    step()
    return 1000 * (time.perf_counter() - began)


def sync_times_ms() -> list[float]:
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(bytes(4096))
        os.fsync(file.fileno())

        def overwrite() -> None:
            os.pwrite(file.fileno(), b"event", 0)
            os.fdatasync(file.fileno())

        return [timed_ms(overwrite) for _ in range(SYNCS * TRIES)]


def hop_times_ms() -> list[float]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        echo = os.fork()
        if echo == 0:
            far = server.accept()[0]
            while far.recv(1):
                far.send(b"!")
            os._exit(0)
        with socket.create_connection(server.getsockname()) as near:
            times = [timed_ms(lambda: near.send(b"?") and near.recv(1)) / 2 for _ in range(TRIES)]
        os.waitpid(echo, 0)
        return times


def limit_line() -> str:
    syncs, hops = sync_times_ms(), hop_times_ms()
    totals = [sum(syncs[i::TRIES]) + HOPS * hop for i, hop in enumerate(hops)]
    return (
        f"limit: {SYNCS} syncs of {quantile(syncs, 0.5):.2f} ms"
        f" and {HOPS} hops of {quantile(hops, 0.5):.2f}:"
        f" p50 {quantile(totals, 0.5):.1f}, p99 {quantile(totals, 0.99):.1f}"
    )
