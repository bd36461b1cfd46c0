#!/usr/bin/env python3
"""`HEAD /v1/ready` answers 200 while `GET` answers 503, so a probe such as `curl -I` or `wget --spider` takes any node for ready.

RFC 9110, 9.3.2, makes HEAD a GET with no body. Javalin answers it with 200 for any route that has a GET, and runs no handler.

1. Two of three nodes are killed. The third answers `GET /v1/ready` with 503.
2. It is asked by HEAD, with the admin token and with the read token.

Expected: no 200. A 503 or a 405 would do.
Control: it is asked by GET.
"""

from rig import *


def trial(rig):
    rig.up()
    tokens = [
        (rig.cluster / f"secrets/{name}.token").read_text().strip() for name in ("admin", "read")
    ]
    for name in ("n2", "n3"):
        os.kill(int((rig.cluster / f"nodes/{name}/pid").read_text()), signal.SIGKILL)
    need(
        wait_for(lambda: rig.http("/v1/ready", tokens[0])[0] == 503, 40),
        "the last node stays ready",
    )
    answers = [
        rig.http("/v1/ready", token, method="GET" if CONTROL else "HEAD")[0] for token in tokens
    ]
    return (
        200 in answers,
        f"a node that is not ready answers {answers[0]} to the admin token, and {answers[1]} to the read token",
    )


main(trial)
