#!/usr/bin/env python3
"""A parked robot's `off` proves a Violation of `for` as the window begins, though it leaves before the time is up.

1. A cell may hold nobody for 38 s. Windows last 20 s. g-1 parks just inside at the start, and says `off` for an hour.
2. It is started early, at 22 s, and is outside by 24 s. Its link is good throughout.

Expected (an `off` proves presence until "the agent's next event"): a Violation of `limits`, and none of the
cell, which held it for under 24 s. That goes for the cluster, and for `check`, which has the whole trace.
With --control the `off` has no `until`.
"""

from rig import CONTROL, Agent, at, main, now, sleep_until, square


def trial(rig):
    rig.starts = start = (now() // rig.window + 2) * rig.window
    rig.row("g-1", at(45))
    rig.rule("loitering", "occupancy", {"yard": square(0)}, at_most=0, **{"for": "38s"})
    rig.up()
    robot = Agent(rig, "g-1", at(45))
    sleep_until(start + 100)
    robot.record("off", t=start, **({} if CONTROL else {"until": start + 3_600_000}))
    sleep_until(start + 20_100)
    robot.mark(start + 20_000)
    robot.deliver()
    for t in range(22_000, 40_001, 500):
        sleep_until(start + t + 20)
        robot.record(t=start + t, where=at(min(150, 45 + (t - 22_000) / 125)))
        robot.mark(start + t)
        robot.deliver()
    answer = rig.settled("loitering", "yard", start + 20_000)["answer"]
    rig.show(rig.verdicts(to=start + 40_000))
    checked = any(v["rule"] == "loitering" and v["answer"] == "violation" for v in rig.check()[1])
    seen = f"after a stay of 23 s the 38 s rule is {answer} on the cluster; check finds {'a' if checked else 'no'} Violation"
    return answer == "violation" or checked, seen


main(trial, window=20_000)
