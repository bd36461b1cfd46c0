#!/usr/bin/env python3
"""With no fault, a late record at a shared place turns the neighbour's Clear roll-up into a Violation for good.

Steps: south owns a site that a robot of north can reach. North's nodes give Clear for a window, in the rule's roll-up too. The robot hands
in two late collects for that window. The site's Clear is marked `contradicted`, as it should be. North's and south's nodes are asked again.

Expected: the roll-up is Unknown and `contradicted` at every node, since no part of it is a Violation.
A feed is never given both `violation` and `clear` for one window.
--control lets south's robot hand in the late collects.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(-20), kinds="imagery radio")
    rig.row("s-1", "south", at(20), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"site": ("south", point(0))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["s-1" if CONTROL else "n-1"]
    rig.await_clear("south", "jigsaw", "site")
    t = now() - 10_000
    rolled = lambda side: rig.verdict(side, "jigsaw", None, t + 1000, rollup="rule")
    before = rolled("north")
    if before["answer"] != "clear":
        raise SetupFailed("the roll-up was not Clear")
    feed = Feed(rig, "north")
    time.sleep(1)
    robot.late(t, "collect", kind="imagery")
    robot.late(t + 1, "collect", kind="radio")
    wait(lambda: rig.verdict("north", "jigsaw", "site", t + 1000).get("contradicted"), "the mark")
    time.sleep(8)
    rig.say("north's roll-up before:", rig.brief(before))
    for side in rig.nodes:
        rig.say(
            f"{side}'s roll-up now:",
            rig.brief(rolled(side)),
            "| its site:",
            rig.brief(rig.verdict(side, "jigsaw", "site", t + 1000)),
        )
    fed = [k for k, _ in groupby(v["answer"] for v in feed.about("jigsaw", "site", t + 1000))]
    north, south = (rolled(side)["answer"] for side in rig.nodes)
    return "violation" in (
        north,
        south,
        *fed,
    ), f"the Clear roll-up is now {north} at north and {south} at south; north's feed said {fed}"


main(trial)
