#!/usr/bin/env python3
"""A receiver refuses every alert with status 400, and `alerts list` at two nodes of three shows no failure.

Steps: a webhook whose receiver wants another format, and so answers 400. A site is broken, and its critical alert is refused again
and again. Each node is asked for `/v1/alerts`, which `alerts list` prints from whichever node is quickest.

Expected (docs/shift/alerts.md: `alerts list` comes "with the cause of any failure to deliver"): every node names the failure.
--control has the receiver answer 500.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0))},
        kinds=["imagery", "radio"],
        within="5m",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_calm("north")
    tries = []
    rig.refuse = lambda route, body: tries.append(body["kind"]) or (500 if CONTROL else 400)
    rig.give("north", "alerts-add", name="pager", url=rig.pager() + "/all")
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="mill")
    wait(lambda: tries.count("breach") >= 3, "three tries")
    failures = lambda: [
        json.loads(rig.ask("north", "alerts", node=node)[1])["routes"][0]["failure"]
        for node in range(3)
    ]
    poll(lambda: all(failures()), 15)
    shown = failures()
    rig.command("alerts", "list")
    return not all(
        shown
    ), f"the breach was refused {tries.count('breach')} times; the nodes give the failures {shown}"


main(trial, plain=True)
