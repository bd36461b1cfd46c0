#!/usr/bin/env python3
"""`mission backtest` invents a Violation: a robot that ended its `off` early and drove away is still counted in the cell.

1. The cell `dock` may hold one robot. g-1 parks there, and says `off` for eight hours.
2. It is started early, and drives out. Later g-2 drives in, alone. The cluster says Clear throughout.
3. An operator backtests the cluster's own rules, from a time after g-1 has left.

Expected: the dock is Clear, as the cluster said, and as a backtest from the mission's start says.
With --control the backtest begins at the mission's start.
"""

from rig import CONTROL, Agent, SetupFailed, at, main, ms, square


def trial(rig):
    start = rig.starts
    rig.row("g-1", at(0))
    rig.row("g-2", at(-200))
    rig.rule("crowding", "occupancy", {"dock": square(0)}, at_most=1)
    rig.up()
    first, second = Agent(rig, "g-1", at(0)), Agent(rig, "g-2", at(-200))
    for t in range(0, 120_000, 500):
        if t < 4000 or t >= 10_000:
            first.record(t=start + t, where=at(max(0, min(200, (t - 10_000) / 125))))
        elif t == 4000:
            first.record("off", t=start + t, until=start + 8 * 3_600_000)
        second.record(t=start + t, where=at(min(0, max(-200, (t - 70_000) / 125))))
    for robot in first, second:
        robot.mark(start + 120_000)
        robot.deliver()
    if rig.settled("crowding", "dock", start + 100_000)["answer"] != "clear":
        raise SetupFailed("the cluster does not say Clear")
    print("the cluster:")
    rig.show(rig.verdicts("crowding", to=start + 120_000))

    _, records = rig.backtest(rig.write(), start if CONTROL else start + 60_000, start + 120_000)
    print("the backtest:")
    rig.show(dock := [v for v in records if v["rule"] == "crowding"])
    wrong = sum(ms(v["to"]) - ms(v["from"]) for v in dock if v["answer"] != "clear") // 1000
    return (
        wrong,
        f"the backtest says that the dock was not Clear for {wrong} s, and it never held two robots",
    )


main(trial, age=130_000)
