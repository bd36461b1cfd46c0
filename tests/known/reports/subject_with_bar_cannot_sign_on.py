#!/usr/bin/env python3
"""A valid token whose only name is a `sub` such as `idp|1001` is refused as "missing, wrong or renewed".

Several providers write every subject so, and put no other name into an access token.

1. A cluster has single sign-on, and the group `shift` may read.
2. `status --token-file` is run with such a token of that group.

Expected (docs/cluster/security.md: the name is `preferred_username`, "or else `email` or `sub`"): `status` answers, or the
refusal says that the name is the cause.
Control: the subject is `idp-1001`.
"""

from provider import Provider
from rig import CONTROL, expect, last_line, now, play


def trial(rig):
    rig.up(rig.mission(now(), "type: occupancy, at_most: 0"))
    provider = Provider(rig.spare)
    rig.order("access", "oidc", provider.issuer, "--client-id", "jigsaw")
    rig.order("access", "grant", "--group", "shift", "--role", "viewer")
    subject = "idp-1001" if CONTROL else "idp|1001"
    token = provider.token(["shift"], preferred_username=None, sub=subject)
    done = rig.run(
        "status", "--cluster", rig.cluster, "--token-file", rig.write("token", token + "\n")
    )
    if done.returncode:
        expect(
            not CONTROL and any(word in done.stderr for word in (subject, "name", "'sub'")),
            f"{subject} is refused: {last_line(done.stderr)}",
        )
        return f"refused, with the cause: {last_line(done.stderr)}"
    return f"{subject} can read"


play(trial)
