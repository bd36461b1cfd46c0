#!/usr/bin/env python3
"""After all regions are restored, a removed admin's token works again at once, and can give orders.

Steps: two regions. Ada is an admin. Back up, and then `access remove ada`. All disks are lost and restored. Before the lost orders are
repeated, she reads and gives an order.

Expected: no named token works until `cluster resume`, as on a cluster without regions. docs/cluster/security.md promises
that only there, and warns of nothing here. --control uses a cluster without regions.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("s-1", "south", at(50000))
    rig.rule(
        "crowding",
        "occupancy",
        {"yard": ("north", square(0)), "quay": ("south", square(50000))},
        at_most=1,
    )
    rig.up()
    ada = rig.person("ada", "admin")
    rig.order("cluster", "backup", rig.folder / "monday")
    rig.order("access", "remove", "ada")
    wait(
        lambda: all(rig.ask(side, "access", token=ada)[0] == 401 for side in rig.nodes),
        "her token to end",
    )
    rig.kill(*rig.homes)
    for node in rig.homes:
        shutil.rmtree(rig.cluster / "nodes" / node / "data")
        rig.run("cluster", "restore", rig.folder / "monday" / node, rig.cluster / "nodes" / node)
    rig.start(*rig.homes)
    wait(
        lambda: all(
            "restore_doubt" in rig.ask(side, "node")[1] and rig.ask(side, "audit")[0] == 200
            for side in rig.nodes
        ),
        "the restore",
        120,
    )
    reads = rig.ask("north", "audit", token=ada)[0]
    orders = rig.give("north", "retention-set", ada, ok=None, keep="1h")[0]
    return (
        200 in (reads, orders),
        f"before `cluster resume`, her token gets {reads} for the audit log, and {orders} for an order that sets the retention",
    )


main(trial, plain=CONTROL)
