#!/usr/bin/env python3
"""A late emission loses its field `kind`, so a budget with `where: {kind: ...}` misses a breach and doubts lawful work.

1. Two budgets of emissions, under 10 an hour: one `where: {kind: wifi}`, the other `where: {kind: lora}`.
2. d-1 emits 20 with `kind: wifi`. It reaches the log as a late record, in the same window, with `kind` among its `fields`.

Expected: as with the event on time, the first budget is a Violation and the second Clear, on a cluster and in `check`.
With --control the field is called `band`.
"""

from rig import CONTROL, Agent, at, main, square


def trial(rig):
    start, field = rig.starts, "band" if CONTROL else "kind"
    rig.row("d-1", at(0))
    for radio in "wifi", "lora":
        rig.rule(radio, "budget", {"yard": square(0)}, where={field: radio}, under=10, within="1h")
    drone = Agent(rig, "d-1", at(0))
    for t in range(start, start + 10_000, 500):
        drone.record(t=t)
        if t == start + 5000:
            held = {
                "t": t - 700,
                "type": "emit",
                **dict(zip(("lat", "lon"), at(0))),
                "amount": 20,
                "fields": {field: "wifi"},
            }
            drone.record("late", t=t, record=held)
    _, records = rig.check()
    checked = list({v["rule"]: v["answer"] for v in records}.values())
    rig.up()
    drone.mark(start + 10_000)
    drone.deliver()
    answers = [rig.settled(radio, "yard", start + 8000)["answer"] for radio in ("wifi", "lora")]
    rig.show(rig.verdicts(to=start + 10_000))
    right = ["violation", "clear"]
    return (
        answers != right or checked != right,
        f"wifi and lora are {answers} on the cluster, and {checked} in check",
    )


main(trial, age=10_000)
