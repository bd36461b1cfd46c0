#!/usr/bin/env python3
"""No `recovered` lifts a camera's `blind` from a budget of collects, which stays Unknown for its whole lookback.

1. A budget counts the collects in `field` (`of: collect`, `sum: events`, under 100 in 24 h). A site has a collection rule.
2. d-1's camera is away for 2 s: a `blind` that concerns `collect:imagery`, as its source declares.
3. The camera comes back with nothing missed. d-1 logs `recovered` for that span and concern, and then one for all actions.

Expected: both rules are Clear once that is sealed, on a cluster and in `check`.
With --control the `blind` and the first `recovered` say `collect`, which is more doubt and not less.
"""

import time

from rig import CONTROL, Agent, SetupFailed, at, main, point, square


def trial(rig):
    start, concerns = rig.starts, ["collect" if CONTROL else "collect:imagery"]
    rig.row("d-1", at(0), kinds="imagery radio")
    rig.rule(
        "pictures",
        "budget",
        {"field": square(0)},
        of="collect",
        sum="events",
        under=100,
        within="24h",
    )
    rig.rule("jigsaw", "collection", {"site": point(0)}, kinds=["imagery", "radio"], within="24h")
    drone = Agent(rig, "d-1", at(0))
    span = {"from": start + 3000, "until": start + 7000}
    for t in range(start, start + 30_000, 500):
        drone.record(t=t)
        if t == start + 4000:
            drone.record("blind", t=t, until=t + 2000, concerns=concerns)
        if t == start + 8000:
            drone.record("recovered", t=t, **span, concerns=concerns)
            drone.record("recovered", t=t, **span)
    code, records = rig.check()
    print("check:")
    rig.show(records)

    rig.up()
    drone.mark(start + 30_000)
    drone.deliver()
    rig.settled("pictures", "field", start + 28_000)
    time.sleep(10)
    print("the cluster:")
    rig.show(rig.verdicts(to=start + 30_000))
    if rig.verdict("jigsaw", "site", start + 28_000)["answer"] != "clear":
        raise SetupFailed("the recovery did not count at all")
    answer = rig.verdict("pictures", "field", start + 28_000)["answer"]
    return (
        answer != "clear" or code,
        f"after the recovery the site is clear and the budget is {answer}; check exits {code}",
    )


main(trial, age=30_000)
