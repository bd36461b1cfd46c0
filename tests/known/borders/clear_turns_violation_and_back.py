#!/usr/bin/env python3
"""In a cut, one side's readers see a window go from Clear to Violation, and back to Clear when the link returns.

Steps: south owns a site that a robot of north can reach. North's nodes show a window there as Clear. North is cut off. Its robot hands
in a late record for that window, which completes the kinds. North's nodes are asked again, and once more after the cut. A feed at north's
nodes reconnects once with its cursor, as `watch` does when a node restarts.

Expected (promise 6: "Promise 3 holds for each side's readers"): the Clear stays and is marked `contradicted`, or is `unavailable`.
No reader is given both `clear` and `violation` for one window.
--control leaves the cut and the reconnection out.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(-20), kinds="imagery radio")
    rig.row("s-1", "south", at(400), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"site": ("south", point(0))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.await_clear("south", "jigsaw", "site")
    feed = Feed(rig, "north", region="north")
    time.sleep(2)
    t = now()
    robot.record("collect", kind="imagery")
    wait(
        lambda: any(v["answer"] == "clear" for v in feed.about("jigsaw", "site", t + 8000)),
        "the feed's Clears",
    )
    ask = lambda: rig.verdict("north", "jigsaw", "site", t + 1000, region="north")
    asked, fed = [ask()], []
    if not CONTROL:
        cursor = feed.stop()
        fed += feed.about("jigsaw", "site", t + 1000)
        feed = Feed(rig, "north", cursor, region="north")
        rig.cut("north")
    robot.late(t + 100, "collect", kind="radio")
    rig.say("n-1 hands in a late collect")
    time.sleep(6)
    asked.append(ask())
    rig.heal()
    wait(lambda: ask().get("contradicted"), "the mark")
    time.sleep(3)
    asked.append(ask())
    fed += feed.about("jigsaw", "site", t + 1000)
    for name, records in ("verdicts --region north", asked), ("the feed of north", fed):
        rig.say(name)
        rig.show(records)
    words = lambda records: [
        k for k, _ in groupby(v["answer"] for v in records if v["answer"] in ("clear", "violation"))
    ]
    return any(
        len(words(records)) > 1 for records in (asked, fed)
    ), f"north's verdicts said {words(asked)}, and its feed {words(fed)}"


main(trial)
