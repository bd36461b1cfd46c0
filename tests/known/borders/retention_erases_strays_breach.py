#!/usr/bin/env python3
"""Under retention, a cut-off region deletes what its stray did at a neighbour's site. That site's Clear is never marked.

Steps: retention is short. North is cut off. One of its robots flies out of its range to south's site, collects both kinds there, and flies
home, where it hands them in as late records. The cut lasts longer than the retention. South says Clear meanwhile, which the documents allow. Then the link returns.

Expected: those Clears are marked, as contradicted or at least as in question.
--control keeps all evidence.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), range=200, max_speed=300, kinds="imagery radio")
    rig.row("s-1", "south", at(2000), kinds="imagery radio")
    sites = {"mill": ("north", point(-150, 150)), "site": ("south", point(2100))}
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="4s")
    rig.up()
    robot = rig.fleet()["n-1"]
    if not CONTROL:
        rig.order("retention", "5s")
    rig.await_clear("south", "jigsaw", "site")
    rig.cut("north")
    robot.fly(at(2090))
    time.sleep(1)
    t = now()
    time.sleep(1)
    robot.fly(at(0))
    time.sleep(6)
    with robot.lock:
        first = robot.late(t, "collect", where=at(2090), kind="imagery")
        robot.late(t + 1, "collect", where=at(2090), kind="radio")
    rig.say(
        f"n-1 is home, and hands in the two collects that it made 10 m from the site, as #{first} and #{first + 1}"
    )
    time.sleep(3)
    has_expired = lambda: (
        '"collect"'
        not in rig.ask("north", "evidence", agent="n-1", from_seq=first, to_seq=first + 1)[1]
    )
    poll(has_expired, 20 if CONTROL else 100)
    rig.say(
        "north's evidence:",
        rig.ask("north", "evidence", agent="n-1", from_seq=first, to_seq=first + 1)[1].strip()[
            :300
        ],
    )
    rig.heal()
    verdict = lambda: rig.verdict("south", "jigsaw", "site", t + 2000)
    is_wrong = lambda: (
        (v := verdict()).get("answer") == "clear"
        and v["evidence"] == "complete"
        and not v.get("contradicted")
    )
    poll(lambda: not is_wrong(), 30)
    rig.show(rig.verdicts("south", "jigsaw", "site"))
    return (
        is_wrong(),
        f"after the healing, the window in which the stray broke the rule reads: {rig.brief(verdict())}",
    )


main(trial)
