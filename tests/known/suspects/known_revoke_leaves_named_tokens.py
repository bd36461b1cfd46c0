#!/usr/bin/env python3
"""`cluster revoke` leaves a named admin token valid, though the stolen node has been sent it. The command does not mention it.

Steps: Ada, an admin, uses her token at each node. n3 is stolen and revoked. Her token then gives an order.

Expected (docs/cluster/security.md states this limit): her token has ended, or the command names her. --control also removes her.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0))
    rig.rule("crowding", "occupancy", {"yard": (None, square(0))}, at_most=1)
    rig.up()
    ada = rig.person("ada", "admin")
    done = rig.order("cluster", "revoke", "n3")
    if CONTROL:
        rig.order("access", "remove", "ada")
    status, named = (
        rig.give("north", "retention-set", ada, ok=None, keep="1h")[0],
        "ada" in done.stdout + done.stderr,
    )
    return (
        status == 200 and not named,
        f"after the revocation her token gets {status} for an order; the command named her: {named}",
    )


main(trial, **ONE)
