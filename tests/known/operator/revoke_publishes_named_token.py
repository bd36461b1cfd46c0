#!/usr/bin/env python3
"""`cluster revoke` with an admin's own token makes that token the cluster's read-only token.

1. Give Ada a named token with the role admin.
2. Ada revokes a stolen node: `cluster revoke n3 --cluster c --token-file ada.token`.
3. Hand out `c/secrets/read.token`, as the manual says. A viewer keeps that copy.
4. If the command has failed, run `key renew-tokens`, as it says.
5. The viewer's copy gives an admin's order.

Expected: Ada's token stays hers, in no other file, and with her role. What was handed out as the
read-only token gives no order. A refusal that changes nothing is accepted.
Control: the folder's own admin token gives the order of step 2.
"""

from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}])
    t.create(4)
    t.ask("cluster", "ready")
    own, viewers = t.dir / "ada.token", t.dir / "viewer.token"
    own.write_text(t.ask("access", "add", "ada", "--role", "admin", "--reason", "joins").stdout)
    revoke = t.order(
        "cluster", "revoke", "n3", *(() if CONTROL else ("--token-file", own)), ok=False
    )
    say(revoke.stderr.strip())
    secret = own.read_text().strip()
    copies = sorted(
        str(file.relative_to(t.c))
        for file in t.c.glob("**/secrets/*")
        if secret in file.read_text()
    )
    viewers.write_text(t.token("read"))
    adas = t.order("retention", "30d", "--token-file", own, ok=False).returncode
    if revoke.returncode:
        t.order("key", "renew-tokens")
    time.sleep(2)
    theirs = t.order("retention", "1s", "--token-file", viewers, ok=False).returncode
    return copies or adas or not theirs, (
        f"the revocation exits {revoke.returncode}; Ada's token is in {copies or 'no other file'}; her next order exits {adas}; "
        f"'retention 1s' with the read-only token that was handed out exits {theirs}"
    )


main(script)
