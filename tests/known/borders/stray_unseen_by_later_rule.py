#!/usr/bin/env python3
"""A rule that is added or changed while the mission runs never sees another region's stray. Its places stay Clear for good.

Steps: all of a rule's places are in south, out of every northern robot's range. `mission apply` changes the rule's `within`.
A robot of north then flies out of its range to south's site, and collects both kinds there. No link or node fails.

Expected: the site's window is a Violation, or a Clear that is marked as contradicted.
--control leaves the order out: the mission has the new `within` from its start.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), range=200, max_speed=200, kinds="imagery radio")
    rig.row("s-1", "south", at(2000), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"site": ("south", point(2100))},
        kinds=["imagery", "radio"],
        within="20s" if CONTROL else "10s",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_clear("south", "jigsaw", "site")
    if not CONTROL:
        rig.rules["jigsaw"]["within"] = "20s"
        sleep_until(rig.apply() + 4000)
        rig.await_clear("south", "jigsaw", "site")
    robot.fly(at(2090))
    with robot.lock:
        t = now()
        robot.record("collect", kind="imagery")
        robot.record("collect", kind="radio")
    rig.say("n-1 collects both kinds, 10 m from the site")
    seen = lambda: (
        (v := rig.verdict("south", "jigsaw", "site", t + 2000))
        and (v["answer"] == "violation" or v.get("contradicted"))
    )
    poll(seen, 30)
    rig.show(rig.verdicts("south", "jigsaw", "site"))
    rig.show(
        v
        for v in rig.verdicts("north", "limits", "n-1")
        if v["answer"] == "violation" and ms(v["from"]) <= t < ms(v["to"])
    )
    last = rig.verdict("south", "jigsaw", "site", t + 2000)
    return (
        not seen(),
        f"{(now() - t) // 1000} s after the stray collected both kinds, the site reads: {rig.brief(last)}",
    )


main(trial)
