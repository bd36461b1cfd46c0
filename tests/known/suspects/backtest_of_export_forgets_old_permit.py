#!/usr/bin/env python3
"""A backtest of the running mission's own export calls permitted work a Violation, once a later order has touched that place.

1. A robot collects both kinds at a site under a permit, which has since run out. The cluster says Clear.
2. Another permit is added for that site.
3. `mission export`, and `mission backtest` of those files, unchanged.

Expected (a permit that has ended "still covers what it did"): the backtest finds no Violation, or the export says which
permits it leaves out. --control leaves out step 2.
"""

from plain import *


def trial(rig):
    rig.row("d-1", "north", at(0), kinds="imagery radio")
    rig.rule(
        "jigsaw", "collection", {"mill": (None, point(0))}, kinds=["imagery", "radio"], within="4s"
    )
    (rig.folder / "permits.csv").write_text(
        f"permit,rule,place,agents,from,to\nmonday,jigsaw,mill,d-1,{iso(rig.starts)},{iso(rig.starts + 20_000)}\n"
    )
    rig.top["permits"] = "../permits.csv"
    rig.up()
    robot = Agent(rig, "d-1")
    for t in range(rig.starts, rig.starts + 10_000, 500):
        robot.record(t=t)
    for kind in "imagery", "radio":
        robot.record("collect", t=rig.starts + 9600, kind=kind)
    robot.go_live(rig.starts + 10_000)
    rig.await_clear("north", "jigsaw", "mill")
    if not CONTROL:
        rig.order(
            "permit",
            "add",
            "tuesday",
            "--rule",
            "jigsaw",
            "--place",
            "mill",
            "--agents",
            "d-1",
            "--from",
            "now",
            "--to",
            "+1h",
        )
        time.sleep(6)
    notes = rig.run("mission", "export", rig.folder / "work", "--cluster", rig.cluster).stderr
    tried = rig.command(
        "mission",
        "backtest",
        rig.folder / "work" / "mission.yaml",
        "--from",
        rig.starts,
        "--to",
        rig.starts + 30_000,
        ok=(0, 1, 3),
    )
    real = rig.verdict("north", "jigsaw", "mill", rig.starts + 10_000)["answer"]
    return (
        tried.returncode == 1 and "monday" not in notes,
        f"the cluster says {real}; the backtest of its own export exits {tried.returncode}",
    )


main(trial, age=600_000, **ONE)
