#!/usr/bin/env python3
"""An agent whose `region` is changed to one with other nodes drops out of every region's pages, and out of its new region's view.

Steps: each region has a route, added with `alerts add --region R`. `mission apply` moves n-2 from north to south, as
docs/shift/mission-changes.md allows ("Roll-ups count it there. Its evidence stays on the same nodes"). Then n-2 emits over its `max_emit`.

Expected: some route is told of the `limits` Violation; `--region south` shows it, and south's roll-up is not Clear.
--control leaves the order out.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("n-2", "north", at(20), max_emit=10)
    rig.row("s-1", "south", at(5000))
    rig.rule(
        "radio",
        "budget",
        {"yard": ("north", square(0)), "quay": ("south", square(5000))},
        under=1000,
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["n-2"]
    rig.pagers()
    region = "north" if CONTROL else "south"
    if not CONTROL:
        rig.roster["n-2"]["region"] = region
        sleep_until(rig.apply() + 3000)
    rig.await_clear("north", "radio", "yard")
    t = now()
    robot.record("emit", amount=50)
    rig.say("n-2 emits 50, with a max_emit of 10")
    wait(
        lambda: any(v["answer"] == "violation" for v in rig.verdicts("north", "limits", "n-2")),
        "the Violation",
    )
    paged = lambda: [page["side"] for page in rig.pages if page["kind"] == "limits"]
    poll(paged, 25)
    time.sleep(5)
    rolled = lambda **scope: [
        v["answer"]
        for v in rig.verdicts(region, "limits", rollup="region", from_=t, to=t + 1, **scope)
        if v["region"] == region
    ]
    rig.command("incidents", "--pending")
    rig.command("status", "--region", region)
    seen = f"routes told: {paged()}; the roll-up of {region} is {rolled()}, and with --region {region} {rolled(region=region)}"
    return not paged() or rolled(region=region) != ["violation"], seen


main(trial)
