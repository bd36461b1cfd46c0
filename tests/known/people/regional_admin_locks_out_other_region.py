#!/usr/bin/env python3
"""An admin who is confined to the north takes the south away from the south's operators, by giving a group a role in the north.

Steps: single sign-on. The group staff may view everything, and south-shift operates in the south. Sam is in both, and in the group leads.
Nora, an admin of the north alone, gives `access grant --group leads --role admin --region north`. Sam then acknowledges a southern breach.

Expected (a confined person "changes only their agents and places"): her order leaves rights in the south as they were, or is
refused. She may not `access revoke --group south-shift`, but this has the same effect. (It follows from the manual's rule.)
--control leaves her order out.
"""

from provider import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(50000), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(50000))},
        kinds=["imagery", "radio"],
        within="1m",
    )
    rig.up()
    robot = rig.fleet()["s-1"]
    provider = Provider(rig)
    rig.give("north", "access-grant", name="staff", role="viewer")
    rig.give("north", "access-grant", name="south-shift", role="operator", regions=["south"])
    nora = rig.person("nora", "admin", "north")
    sam = provider.token("sam", "staff", "south-shift", "leads")
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="quay")
    incident = wait(lambda: rig.incidents("south", kind="breach"), "the breach")[0]
    if not CONTROL:
        rig.give(
            "north",
            "access-grant",
            nora,
            ok=(200, 403, 409),
            name="leads",
            role="admin",
            regions=["north"],
        )
    listed = len(
        json.loads(rig.ask("north", "incidents", token=sam, kind="breach")[1]).get("incidents", [])
    )
    status = rig.give("north", "acknowledge", sam, ok=None, incident=incident["latest"])[0]
    return (
        status != 200,
        f"the south's operator is shown {listed} breaches, and his note gets {status}",
    )


main(trial, plain=True)
