#!/usr/bin/env python3
"""`--token-file` sends only the first 4,096 bytes of a token, so a person in many groups cannot use any command.

1. A cluster has single sign-on, and the group `shift` may read.
2. The provider signs a token for a person who is in `shift` and in 80 other groups, each named by a UUID. It has about 4,900 bytes.
3. `status --token-file` is run with it.

Expected: `status` answers.
Control: the person is in 20 other groups.
"""

import uuid

from provider import Provider
from rig import CONTROL, expect, last_line, now, play


def trial(rig):
    rig.up(rig.mission(now(), "type: occupancy, at_most: 0"))
    provider = Provider(rig.spare)
    rig.order("access", "oidc", provider.issuer, "--client-id", "jigsaw")
    rig.order("access", "grant", "--group", "shift", "--role", "viewer")
    token = provider.token(["shift"] + [str(uuid.uuid4()) for _ in range(20 if CONTROL else 80)])
    done = rig.run(
        "status", "--cluster", rig.cluster, "--token-file", rig.write("token", token + "\n")
    )
    expect(
        done.returncode == 0,
        f"a valid token of {len(token)} bytes is refused: {last_line(done.stderr)}",
    )
    return f"a token of {len(token)} bytes works"


play(trial)
