#!/usr/bin/env python3
"""A node with a wrong clock that restarts beside a dead one still never serves, if a round trip to its partner takes over 100 ms.

1. Three nodes. n1 and n2 reach each other through relays (`dial.`) that add 60 ms each way.
2. n3 is killed, and `status` says that the others hold all. n2 restarts with its clock 5 s ahead (AHEAD=S).

Expected (changelog: "One wrong clock does not stop a restart beside a dead node"): n2 serves within 60 s.
--control leaves the delay out. AHEAD=0 is the other control.
"""

import queue

from plain import *

DELAY = 0 if CONTROL else 0.06


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def carry(source, sink):
    held = queue.Queue()

    def deliver():
        try:
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    background(deliver)
    try:
        while data := source.recv(1 << 16):
            held.put((time.monotonic() + DELAY, data))
    except OSError:
        pass
    held.put((0, b""))


def relay(listener, port):
    while True:
        caller, _ = listener.accept()
        try:
            node = socket.create_connection(("127.0.0.1", port))
        except OSError:
            caller.close()
            continue
        for ends in (caller, node), (node, caller):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(carry, *ends)


def body(folder, closers):
    cluster = Cluster(folder, closers, Fleet(folder, 200, squads=1).mission)
    env, set_ahead = settable_clock(folder)
    for port, caller, callee in (cluster.base + 40, "n1", "n2"), (cluster.base + 41, "n2", "n1"):
        background(relay, socket.create_server(("127.0.0.1", port)), cluster.port(callee) + 1)
        with open(cluster.home(caller) / "node.properties", "a") as out:
            out.write(f"dial.{callee}=127.0.0.1:{port}\n")
        cluster.ready()
        cluster.kill(caller)
        cluster.start(caller)
    cluster.ready()
    time.sleep(3)
    cluster.kill("n3")
    set_ahead(int(os.environ.get("AHEAD", 5)))
    cluster.await_pair_without("n3")
    cluster.kill("n2")
    cluster.start("n2", **env)
    began = now()
    serves = until(lambda: cluster.get("n2", "health")[0] == 200, 60)
    state = (
        f"serves after {now() - began} ms"
        if serves
        else f"does not serve, and awaits {cluster.complaint('n2')[:200]}"
    )
    errors = {
        node: lines[0]["now_ms"] - now()
        for node in ("n1", "n2")
        for status, lines in [cluster.get(node, "time")]
        if status == 200
    }
    return not serves, f"n2 {state}; times are off by {errors} ms"


run(body)
