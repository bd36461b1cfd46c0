#!/usr/bin/env python3
"""`status --region north` says CLEAR while a breach at one of north's own sites has ended with nobody having acknowledged it.

Steps: a cluster without regions. A southern robot, within its range, collects both kinds at a site whose `region` is north. The
lookback passes and the breach ends. `incidents --pending --region north` lists it as UNSEEN.

Expected (an unseen breach "prevents an all-clear"): `status --region north`, its `all_clear` and the metric
`jigsaw_all_clear` for that region do not say clear.
--control lets a northern robot do it.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(50), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(200))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["n-1" if CONTROL else "s-1"]
    rig.await_calm("north")
    robot.record("collect", kind="imagery", site="mill")
    robot.record("collect", kind="radio", site="mill")
    wait(
        lambda: any(one["kind"] == "breach" and one["resolved"] for one in rig.incidents("north")),
        "the breach to end",
    )
    wait(
        lambda: rig.document("north", "overview", region="north")["answer"] == "clear",
        "Clear windows",
    )
    listed = "UNSEEN" in rig.command("incidents", "--pending", "--region", "north").stdout
    first = rig.command("status", "--region", "north").stdout.splitlines()[0]
    calm = poll(lambda: rig.document("north", "overview", region="north")["all_clear"], 5)
    metric = [
        line
        for line in rig.ask("north", "metrics/mission", region="north")[1].splitlines()
        if line.startswith("jigsaw_all_clear")
    ]
    return (
        calm or ": CLEAR" in first,
        f"north's list has the UNSEEN breach: {listed}; its status says '{first[:40]}', all_clear {calm}, {metric}",
    )


main(trial, plain=True)
