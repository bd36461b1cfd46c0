#!/usr/bin/env python3
"""The HTTP API answers a valid bearer token of over 8 KiB with an HTML page and the status 431.

1. A cluster has single sign-on, and the group `shift` may read.
2. The provider signs a token for a person who is in `shift` and in 150 other groups, each named by a UUID. It has about 8,600 bytes.
3. A program sends it to `/v1/status`.

Expected: 200.
Control: the person is in 80 other groups.
"""

import http.client
import ssl
import uuid

from provider import Provider
from rig import CONTROL, expect, now, play


def trial(rig):
    rig.up(rig.mission(now(), "type: occupancy, at_most: 0"))
    provider = Provider(rig.spare)
    rig.order("access", "oidc", provider.issuer, "--client-id", "jigsaw")
    rig.order("access", "grant", "--group", "shift", "--role", "viewer")
    token = provider.token(["shift"] + [str(uuid.uuid4()) for _ in range(80 if CONTROL else 150)])
    trust = ssl.create_default_context(cafile=rig.cluster / "ca.pem")
    trust.check_hostname = False
    node = http.client.HTTPSConnection("127.0.0.1", rig.base + 2, context=trust, timeout=30)
    node.request("GET", "/v1/status", headers={"Authorization": "Bearer " + token})
    answer = node.getresponse()
    expect(
        answer.status == 200,
        f"a valid token of {len(token)} bytes gets {answer.status}, as {answer.getheader('Content-Type')}",
    )
    return f"a token of {len(token)} bytes works"


play(trial)
