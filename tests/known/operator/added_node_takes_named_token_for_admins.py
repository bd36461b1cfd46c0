#!/usr/bin/env python3
"""A node that a named admin adds takes her token for the cluster's admin token, also once she is removed.

1. Give Ada a named token with the role admin.
2. She adds a node: `cluster add n4 --cluster c --token-file ada.token`. Start it.
3. She leaves: `access remove ada`.
4. Her token gives an order at n4, under another name. So does the folder's own admin token.

Expected: her token gets 401 at every node, and the admin token is good at every node.
A refusal of step 2 is accepted. Control: the folder's own token gives the order of step 2.
"""

from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}])
    t.create()
    own = t.dir / "ada.token"
    own.write_text(t.ask("access", "add", "ada", "--role", "admin", "--reason", "joins").stdout)
    how = () if CONTROL else ("--token-file", own)
    if (
        t.order(
            "cluster",
            "add",
            "n4",
            "--host",
            "127.0.0.1",
            "--base-port",
            t.port("n4"),
            *how,
            ok=CONTROL,
        ).returncode
        == 2
    ):
        return False, "the command refuses a named token"
    t.up()
    until(lambda: t.http("health", "n4")[0] == 200, 40, "n4 to serve")
    t.order("access", "remove", "ada")
    time.sleep(10)
    order = lambda node, token, keep: t.http(
        "admin/retention-set", node, token, {"keep": keep, "who": "bob", "reason": "a trial"}
    )[0]
    admins = {node: order(node, t.token("admin"), "30d") for node in ("n1", "n4")}
    adas = {node: order(node, own.read_text().strip(), "1s") for node in ("n1", "n4")}
    last = t.lines("audit")[-1]
    return set(adas.values()) != {401} or set(admins.values()) != {200}, (
        f"orders with the removed token get {adas}, and with the admin token {admins}; the audit log ends with {last['changes'][0]!r} by {last['who']}"
    )


main(script)
