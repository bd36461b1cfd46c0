#!/usr/bin/env python3
"""A few dozen ordinary changes of one rule's limit fill every node's heap, for good.

1. A rule has a grid of 900 square cells. No robot is near them.
2. An operator changes its `at_most` between 2 and 3 with `mission apply`, as for day and night, up to 40 times.
3. After every fifth order, a robot 20 km away enters a forbidden cell of another rule.

Expected: every order is carried out or clearly refused, all nodes stay up, and each of those Violations comes within 5 s.
The script allows 15 s for a Violation and 45 s for an order. It may take six minutes.
With --control each order changes the limit of one cell only. FORM=permits gives a permit for all cells instead of a new limit,
and RESTART=1 also starts the nodes again.
"""

from bulk import *

SIDE = int(os.environ.get("SIDE", 30))
ORDERS = int(os.environ.get("ORDERS", 40))


def trial(rig):
    probe = Probe(rig)
    rig.row("g-1", at(-500), range=100)
    cells = {f"c{x}-{y}": square(100 * x, 100 * y) for x in range(SIDE) for y in range(SIDE)}
    rig.rule("crowding", "occupancy", cells, at_most=3)
    rig.up()
    Agent(rig, "g-1", at(-500)).go_live()
    probe.start().wait()

    for order in range(1, ORDERS + 1):
        limit = 3 - order % 2
        if CONTROL:
            cells["c0-0"] = square(0), {"at_most": limit}
        elif os.environ.get("FORM") == "permits":
            rig.permits = [
                (f"job-{order}", "crowding", cell, "g-1", now() + 3_600_000, now() + 7_200_000)
                for cell in cells
            ]
        else:
            rig.rules["crowding"]["at_most"] = limit
        done, took = timed(
            rig, "mission", "apply", rig.write(), "--overwrite", "--reason", "Day and night"
        )
        wait = probe.wait(30) if order % 5 == 0 or done.returncode else None
        said = done.stderr.strip()[-200:] if done.returncode else ""
        print(
            f"    order {order}: exit {done.returncode} after {took} s, Violation {wait} s, nodes {[resident_mb(rig, n) for n in rig.nodes]} MB {said}",
            flush=True,
        )
        if done.returncode == 2 and order == 1:
            raise SetupFailed(said)
        if dead(rig) or took > 45 or done.returncode not in (0, 2) or (wait or 0) > 15:
            seen = f"order {order} exited {done.returncode} after {took} s, and the far Violation took {wait} s; nodes that ended: {dead(rig)}"
            if os.environ.get("RESTART"):
                restart(rig, probe)
            return True, seen
    return False, f"after {ORDERS} orders all nodes run, and the far Violation took {wait} s"


main(trial, window=2000)
