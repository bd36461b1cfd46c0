#!/usr/bin/env python3
"""One node loses its links to the other region, and keeps those within its own. If it leads the shard, nothing crosses the border.

Steps: a robot of north and one of south can reach south's site. The node that leads north's shard is cut from south's nodes only.
The other six links between the regions work, and so does all else. Then each robot collects one of the two kinds.

Expected ("One working link between two regions is enough"): the Violation comes within 5 s. The script waits 60 s.
--control cuts a node of north that does not lead.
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
        within="1h",
    )
    rig.up()
    fleet = rig.fleet()
    rig.await_clear("south", "jigsaw", "site")
    leader = lambda: next(
        s.get("leader")
        for s in rig.document("north", "attention", region="north")["shards"]
        if s["shard"] == "north/0"
    )
    first = wait(leader, "a leader")
    rig.cut(next(node for node in rig.nodes["north"] if (node == first) != CONTROL), "south")
    time.sleep(3)
    t = now()
    fleet["n-1"].record("collect", kind="imagery")
    fleet["s-1"].record("collect", kind="radio")
    rig.say(f"{first} leads north; n-1 and s-1 collect one kind each")
    broken = poll(
        lambda: rig.verdict("south", "jigsaw", "site", t + 2000).get("answer") == "violation", 60
    )
    waited = (now() - t) / 1000
    rig.show(rig.verdicts("south", "jigsaw", "site"))
    rig.command("status")
    if not broken:
        rig.heal()
        wait(
            lambda: rig.verdict("south", "jigsaw", "site", t + 2000).get("answer") == "violation",
            "the Violation after the healing",
        )
    return (
        waited > 15,
        f"with 6 of 9 links between the regions up, the Violation {'came after' if broken else 'had not come after'} {waited:.0f} s",
    )


main(trial)
