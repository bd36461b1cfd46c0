#!/usr/bin/env python3
"""A join token outlives the admin who made it. After `access remove` she can still take over a robot's name.

1. Ada, an admin, makes a join token for d-1 that is valid for 30 days. d-1 is stored, and has no log yet.
2. `access remove ada`. Her own token gets 401.
3. She enrols a machine of her own as d-1, which replaces the robot's key.

Expected: the enrolment is refused, as it is after `key renew-tokens`. It is also right if `access remove` names the
join tokens that it leaves. --control also renews the tokens.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0), state="stored")
    rig.rule("crowding", "occupancy", {"yard": (None, square(0))}, at_most=1)
    rig.up()
    ada = rig.person("ada", "admin")
    token = rig.run(
        "agent",
        "join-token",
        "d-1",
        "--valid",
        "30d",
        "--cluster",
        rig.cluster,
        "--token-file",
        rig.folder / "ada.token",
        "--reason",
        "a trial",
    ).stdout.strip()
    removal = rig.order("access", "remove", "ada")
    if "join" in removal.stdout + removal.stderr and "d-1" in removal.stdout + removal.stderr:
        return False, "the removal names her join token"
    if CONTROL:
        rig.order("key", "renew-tokens")
    wait(lambda: rig.ask("north", "access", token=ada)[0] == 401, "her token to end")
    enrol = rig.run(
        "agent", "enrol", "d-1", "--join-token", token, "--cluster", rig.folder / "hers", ok=None
    )
    rig.command("audit")
    return (
        not enrol.returncode,
        f"after her removal, `agent enrol d-1` with her join token exits {enrol.returncode}",
    )


main(trial, **ONE)
