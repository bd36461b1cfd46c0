#!/usr/bin/env python3
"""`mission backtest` says Clear for a draft that the evidence breaks, since it does not use the draft's tags.

1. The rule keeps agents tagged `drone` out of `yard`. d-2 has no tag, by mistake, and is inside from the start.
2. An operator gives d-2 the tag, with `mission apply`.
3. To see what was missed, the operator backtests those same files from the mission's start.

Expected ("Rules, places, permits, tags and the tolerance are the draft's", as if "in force from the start"):
a Violation from the start, and exit 1. With --control step 2 is left out, and the same files give just that.
"""

from rig import CONTROL, Agent, at, main, sleep_until, square


def trial(rig):
    rig.row("d-1", at(500), tags="drone")
    rig.row("d-2", at(0))
    rig.rule("no-drones", "occupancy", {"yard": square(0)}, at_most=0, agents=["drone"])
    rig.up()
    Agent(rig, "d-1", at(500)).go_live()
    Agent(rig, "d-2", at(0)).go_live()
    end = rig.starts + 30_000
    rig.settled("no-drones", "yard", end)

    rig.roster["d-2"]["tags"] = "drone"
    draft = rig.write()
    if not CONTROL:
        sleep_until(rig.apply(draft) + rig.window)
    code, records = rig.backtest(draft, rig.starts, end)
    rig.show(records)
    answers = sorted({v["answer"] for v in records})
    return (
        answers != ["violation"],
        f"the draft tags d-2, which was inside throughout; the backtest says {answers} and exits {code}",
    )


main(trial, age=30_000)
