#!/usr/bin/env python3
"""An action with no fix keeps a zone Unknown for an hour, and its record says that the doubt has ended already.

1. A budget looks back an hour. d-1 emits more than the budget near the zone, in one event with no fix. Its fixes go on.
2. Twenty seconds later the zone is Unknown, with the cause `no_fix`, and will be for the rest of that hour.

Expected (verdicts.md, "Lost evidence": "the entry in `missing` gives that time as `until`"): `until` is an
hour after the event. With --control the doubt is a `blind` of that instant.
"""

from rig import CONTROL, Agent, SetupFailed, at, main, ms, square


def trial(rig):
    start = rig.starts
    rig.row("d-1", at(0))
    rig.rule("radio", "budget", {"yard": square(0)}, under=10, within="1h")
    rig.up()
    drone = Agent(rig, "d-1", at(0))
    for t in range(start, start + 30_000, 500):
        drone.record(t=t)
        if t == start + 5000 and CONTROL:
            drone.record("blind", t=t, until=t + 1, concerns=["emit"])
        elif t == start + 5000:
            drone.record("emit", t=t, where=None, amount=20)
    drone.mark(start + 30_000)
    drone.deliver()
    record = rig.settled("radio", "yard", start + 25_000)
    if record["answer"] != "unknown":
        raise SetupFailed(f"the zone is {record['answer']}")
    print(
        rig.run("explain", "radio", "yard", start + 25_000, "--cluster", rig.cluster).stdout, end=""
    )
    ends = [
        (ms(gap["until"]) - start - 5000) // 1000 for gap in record["missing"] if gap.get("until")
    ]
    return not ends or min(
        ends
    ) < 3595, f"the doubt lasts 3600 s from the event, and `until` says {ends} s"


main(trial, age=30_000)
