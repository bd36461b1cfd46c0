#!/usr/bin/env python3
"""One node has lost its links to the other region. If it leads the control group, `key renew-tokens` never reaches that region.

Steps: two regions. North's control leader is cut from south's nodes only, and six of nine links work. `key renew-tokens --region north`
exits 0. 25 s later the old admin token gives an order in the south.

Expected (the old tokens end at once; one working link is enough): the old token gets 401 in the south, and the new one works.
It is also right if the command fails. --control cuts a node that does not lead.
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

    def leads(node):
        metrics = rig.ask("north", "metrics", node=rig.nodes["north"].index(node))[1]
        return any(
            line.startswith("jigsaw_raft_leading")
            and "control" in line
            and line.endswith((" 1", " 1.0"))
            for line in metrics.splitlines()
        )

    leader = wait(lambda: next(filter(leads, rig.nodes["north"]), None), "north's control leader")
    rig.cut(next(node for node in rig.nodes["north"] if (node == leader) != CONTROL), "south")
    time.sleep(5)
    leaked = rig.bearer("admin")["Authorization"][7:]
    if rig.order("key", "renew-tokens", "--region", "north", ok=None).returncode:
        return False, "the command says that it failed"
    time.sleep(25)
    new = rig.bearer("admin")["Authorization"][7:]
    old_gets, new_gets = (
        [rig.ask("south", "access", node=n, token=token)[0] for n in range(3)]
        for token in (leaked, new)
    )
    order = rig.give("south", "agent-stand-down", leaked, ok=None, agents=["s-1"], unheard=True)[0]
    return (
        200 in old_gets,
        f"25 s after the renewal, south's nodes give the old admin token {old_gets} (its order gets {order}), and the new one {new_gets}",
    )


main(trial)
