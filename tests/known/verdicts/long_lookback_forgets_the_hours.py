#!/usr/bin/env python3
"""Under `sum: seconds`, a stay that spans over 1,024 of a rule's periods counts outside the hours too.

1. A zone counts presence in the first five minutes of each hour, and allows under 600,000 s in 60 days.
2. g-1 is parked there for those 60 days. That is 432,000 s within the hours.

Expected: `check` says Clear. With --control the same time is stated as one period of two hours a day.
"""

from rig import CONTROL, Agent, at, iso, main, square

DAY = 86_400_000


def trial(rig):
    periods = (
        [("00:00", "02:00")]
        if CONTROL
        else [(f"{hour:02}:00", f"{hour:02}:05") for hour in range(24)]
    )
    hours = [{"from": first, "to": last, "zone": "UTC"} for first, last in periods]
    rig.top["ends"] = iso(rig.starts + 60 * DAY)
    rig.row("g-1", at(0))
    rig.rule(
        "exposure",
        "budget",
        {"yard": square(0)},
        sum="seconds",
        under=600_000,
        within="60d",
        during=hours,
    )
    Agent(rig, "g-1", at(0)).record("off", t=rig.starts, until=rig.starts + 70 * DAY)
    code, records = rig.check()
    rig.show(records)
    return (
        code,
        f"432,000 s under a budget of 600,000 give {[v['answer'] for v in records]}, and check exits {code}",
    )


main(trial, window=DAY, age=90 * DAY)
