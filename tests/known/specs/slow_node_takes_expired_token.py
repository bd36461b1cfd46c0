#!/usr/bin/env python3
"""A node whose clock is slow takes sign-on tokens that have expired, although it knows the cluster's time. It needs faketime.

1. One of three nodes is started again with its clock an hour slow. It keeps to the others' time, as `/v1/time` shows.
2. An admin's token that expired half an hour ago is sent to it, with an order.

Expected: 401, as from the other nodes.
Control: the node's clock is right.
"""

from provider import *


def trial(rig):
    rig.up()
    provider = Provider(rig, "admin")
    os.kill(int((rig.cluster / "nodes/n1/pid").read_text()), signal.SIGKILL)
    time.sleep(1)
    slow = [] if CONTROL else ["faketime", "-m", "--exclude-monotonic", "-f", "-1h"]
    rig.start(
        *slow,
        JIGSAW,
        "node",
        rig.cluster / "nodes/n1",
        env=os.environ | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"},
    )

    def keeps_time():
        with suppress(OSError):
            status, _, text = rig.http("/v1/time", provider.token())
            return (
                status == 200
                and rig.http("/v1/ready", provider.token())[0] == 200
                and abs(json.loads(text)["now_ms"] - now()) < 5000
            )

    need(wait_for(keeps_time, 120, 2), "the node did not come back with the cluster's time")
    expired = provider.token(seconds=-1800, iat=now() // 1000 - 2100)
    reads = [rig.http("/v1/audit", expired, node)[0] for node in range(3)]
    order = {
        "id": secrets.token_hex(8),
        "reason": "Trial",
        "who": "ada",
        "name": "pager",
        "url": f"http://127.0.0.1:{rig.spare + 1}/",
    }
    status, _, text = rig.http("/v1/admin/alerts-add", expired, body=order)
    return (
        200 in (reads[0], status),
        f"to the expired token the nodes answer {reads}, and the first answers its order with {status} {text.strip()[:160]}",
    )


main(trial)
