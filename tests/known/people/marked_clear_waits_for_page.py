#!/usr/bin/env python3
"""A Clear that is put in question does not alert at once. It waits for the route's `--unknown-after`, like a mere risk.

Steps: a webhook with `--unknown-after 10m`, as for a fleet that is often jammed. A window is shown as Clear. A robot then hands in a late
`blind` for it, so the Clear is marked and a `lost` incident opens. The route is watched for 40 s. With the default the wait is up to 60 s.

Expected (docs/shift/alerts.md: "A breach, a broken limit and a marked Clear alert at once"): the alert comes within seconds.
--control marks the Clear by a late collect, as `contradicted`.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.order("alerts", "add", "pager", rig.pager() + "/all", "--unknown-after", "10m")
    rig.await_calm("north")
    t = now()
    robot.record("collect", t=t, kind="imagery", site="mill")
    wait(
        lambda: rig.verdict("north", "jigsaw", "mill", t + 7000).get("answer") == "clear",
        "the Clears",
    )
    if CONTROL:
        robot.late(t + 100, "collect", kind="radio", site="mill")
    else:
        robot.late(t + 100, "blind", until=t + 600)
    marked = lambda v: (
        v
        if v.get("answer") == "clear" and (v["evidence"] == "lost" or v.get("contradicted"))
        else None
    )
    verdict = wait(lambda: marked(rig.verdict("north", "jigsaw", "mill", t + 2000)), "the mark")
    since = now()
    told = poll(lambda: rig.pages, 40)
    rig.command("incidents")
    return not told, f"the Clear is [{rig.brief(verdict)}]; " + (
        f"the alert came after {told[0]['shown'] - since} ms" if told else "no alert in 40 s"
    )


main(trial, plain=True)
