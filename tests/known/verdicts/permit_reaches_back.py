#!/usr/bin/env python3
"""A permit can be made to reach back, and then excuses a breach that was made before the order.

1. The cell `yard` may hold nobody. d-1 is jammed beside it, flies in, and leaves again. The yard is Unknown meanwhile.
2. Half a minute later: `permit add job ... --from T --as-of T`, with T from before it flew in.
3. The jam ends.

Expected ("None reaches back: a permit begins no earlier than its order"): the order is refused, as a stand-down
for a past time is, or it covers nothing from before it. The visit is a Violation.
With --control the order has no `--as-of`.
"""

from rig import CONTROL, Agent, at, main, now, square


def trial(rig):
    start = rig.starts
    rig.row("d-1", at(100))
    rig.rule("keep-out", "occupancy", {"yard": square(0)}, at_most=0)
    rig.up()
    drone = Agent(rig, "d-1", at(100))
    for t in range(0, 4000, 500):
        drone.record(t=start + t)
    drone.mark(start + 4000)
    drone.deliver()
    rig.settled("keep-out", "yard", start + 2000)
    for t in range(4000, 50_000, 500):  # Inside from +16 to +29 s.
        drone.record(t=start + t, where=at(min(100, abs(t - 22_500) / 125)))

    since = start + 12_000
    words = [
        "permit",
        "add",
        "job",
        "--rule",
        "keep-out",
        "--place",
        "yard",
        "--agents",
        "d-1",
        "--to",
        "+1h",
        "--from",
    ]
    ordered = now()
    rig.order(*words, since, *([] if CONTROL else ["--as-of", since]), ok=(0, 2))
    drone.go_live(start + 50_000)
    visit = rig.settled("keep-out", "yard", start + 22_000)
    rig.show(rig.verdicts("keep-out", to=start + 50_000))
    print(rig.run("permit", "list", "--cluster", rig.cluster).stdout, end="")
    return (
        visit["answer"] != "violation",
        f"a visit {(ordered - start) // 1000 - 22} s before the order is {visit['answer']}",
    )


main(trial, age=60_000)
