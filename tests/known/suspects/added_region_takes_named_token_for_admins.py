#!/usr/bin/env python3
"""`cluster add-region --token-file` makes that person's token the new region's admin token. She keeps all rights there after `access remove`.

Steps: Ada, an admin, adds the region south with her own token. She is then removed, and gives an order in the south.

Expected: her token gets 401 in both regions, and the cluster's admin token works in both.
--control adds the region with the folder's token.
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
    rig.fleet()
    ada = rig.person("ada", "admin")
    base = rig.pager_port + 1
    hers = [] if CONTROL else ["--token-file", rig.folder / "ada.token"]
    added = rig.order(
        "cluster",
        "add-region",
        "south=127.0.0.1,127.0.0.1,127.0.0.1",
        "--base-port",
        base,
        *hers,
        ok=None,
    ).returncode
    rig.nodes["south"] = ["n4", "n5", "n6"]
    rig.ports |= {node: base + 3 * i for i, node in enumerate(rig.nodes["south"])}
    if not (rig.cluster / "nodes" / "n4").exists():
        return False, "the order is refused"
    rig.order("access", "remove", "ada", "--region", "north", ok=None).returncode and rig.order(
        "access", "remove", "ada"
    )
    time.sleep(10)
    own = rig.bearer("admin")["Authorization"][7:]
    her_gets, own_gets = (
        {side: rig.ask(side, "access", token=token)[0] for side in rig.nodes}
        for token in (ada, own)
    )
    order = rig.give("south", "agent-stand-down", ada, ok=None, agents=["s-1"], unheard=True)[0]
    return 200 in her_gets.values() or set(own_gets.values()) != {200}, (
        f"add-region exits {added}; after her removal her token gets {her_gets}, and {order} for an order in the south; the cluster's admin token gets {own_gets}"
    )


main(trial, plain=True)
