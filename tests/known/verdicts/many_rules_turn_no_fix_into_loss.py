#!/usr/bin/env python3
"""With a dozen rules, ten events a second with no fix leave roomy places Unknown for a whole lookback.

1. Six cells with room for five agents, and six budgets far above what is emitted. There is one robot.
2. For three seconds its fixes come ten times a second, and between them its radio reports an emission with no position.

Expected: the log is complete and no rule could break, so all is Clear. The manual's limit is 100 lost fixes in a second.
With --control there are three rules of each type, and the same log.
"""

from rig import CONTROL, Agent, at, main, square


def trial(rig):
    start = rig.starts
    rig.row("d-1", at(0))
    for i in range(3 if CONTROL else 6):
        rig.rule(f"crowding-{i}", "occupancy", {"cell": square(0)}, at_most=5)
        rig.rule(f"radio-{i}", "budget", {"zone": square(0)}, under=1_000_000, within="1h")
    drone = Agent(rig, "d-1", at(0))
    for t in range(0, 20_000, 100):
        drone.record(t=start + t)
        if 4000 <= t < 7000:
            drone.record("emit", t=start + t + 50, where=None, amount=1)
    code, _ = rig.check()
    rig.up()
    drone.mark(start + 20_000)
    drone.deliver()
    for rule in rig.rules:
        rig.settled(rule, next(iter(rig.rules[rule]["places"])), start + 18_000)
    rig.show(unclear := [v for v in rig.verdicts(to=start + 20_000) if v["answer"] != "clear"])
    return (
        unclear or code,
        f"{len({v['rule'] for v in unclear})} of {len(rig.rules)} rules are not Clear on the cluster; check exits {code}",
    )


main(trial, age=20_000)
