#!/usr/bin/env python3
"""`key renew-tokens` from a person's folder replaces her own token with the cluster's. Her orders lose her name, and `access remove` no longer stops her.

1. `access add ada --role admin --folder ada`. Ada runs `key renew-tokens --cluster ada`, and hands the new tokens out.
2. She gives an order from her folder, as before. Then `access remove ada` is given, and she gives another.

Expected (the audit has the token's name; her folder has only her token): the first order is audited as
hers, and the second is refused. A refusal of the renewal is right too. --control renews from the cluster's own folder.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0))
    rig.rule("crowding", "occupancy", {"yard": (None, square(0))}, at_most=1)
    rig.up()
    hers = rig.folder / "ada"
    rig.run(
        "access",
        "add",
        "ada",
        "--role",
        "admin",
        "--folder",
        hers,
        "--cluster",
        rig.cluster,
        "--reason",
        "a trial",
    )
    renewal = rig.run(
        "key",
        "renew-tokens",
        "--cluster",
        rig.cluster if CONTROL else hers,
        "--reason",
        "a trial",
        ok=None,
    )
    print(renewal.stdout, renewal.stderr)
    if renewal.returncode:
        return False, "the renewal is refused"
    if not CONTROL:
        for name in "admin.token", "read.token":
            shutil.copy(hers / "secrets" / name, rig.cluster / "secrets" / name)
    who = json.loads(
        rig.run("retention", "30d", "--cluster", hers, "--reason", "a trial", "--json").stdout
    )["who"]
    rig.order("access", "remove", "ada")
    time.sleep(3)
    after = rig.run(
        "retention", "31d", "--cluster", hers, "--reason", "a trial", ok=None
    ).returncode
    return (
        "ada" not in who or not after,
        f"her next order is audited as {who!r}; after `access remove ada` her order exits {after}",
    )


main(trial, **ONE)
