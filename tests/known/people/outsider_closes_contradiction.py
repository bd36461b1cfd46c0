#!/usr/bin/env python3
"""An operator who is confined to the north reads a contradicted Clear of the south, with its place and robot, and closes it.

Steps: a cluster without regions. Every robot has a `range`, and the regions lie 50 km apart. A southern robot whose roster row
lists no sensor is jammed, collects at a southern site all the same, and so proves its Clear wrong. Ada, an operator of the north, lists the incidents and acknowledges what she finds.

Expected: she is not shown it, and gets 403. It stays open, and its critical alert goes on.
--control leaves out the jam and lists the sensors, so that the incident is a breach.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(50000), kinds="imagery radio")
    rig.row("s-2", "south", at(50010), kinds="imagery radio" if CONTROL else "")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(50000))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["s-2"]
    rig.give("south", "alerts-add", name="pager", url=rig.pager() + "/south", regions=["south"])
    rig.person("ada", "operator", "north")
    rig.await_calm("south")
    robot.jammed = not CONTROL
    time.sleep(1)
    t = now()
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="quay")
    wait(
        lambda: rig.verdict("south", "jigsaw", "quay", t + 7000).get("answer") == "clear",
        "the Clears",
    )
    robot.jammed = False
    incident = wait(lambda: rig.incidents("south", kind="breach,contradiction"), "the incident")[0]
    wait(lambda: rig.pages, "its alert")
    time.sleep(3)
    incident = rig.incidents("south", id=incident["id"])[0]
    own = "--token-file", rig.folder / "ada.token"
    shown = [
        name
        for name in ("quay", "s-2")
        if name in rig.command("incidents", "--pending", *own).stdout
    ]
    taken = rig.order("acknowledge", incident["latest"], *own, ok=None).returncode == 0
    time.sleep(6)
    left = rig.incidents("south", pending="true", kind=incident["kind"])
    rig.command("status", "--region", "south")
    seen = f"of the south's {incident['kind']} she is shown {shown}; her note is {'taken' if taken else 'refused'}; {len(left)} still pending"
    return (
        shown or taken or not left,
        seen
        + f"; the south's pager was last told '{[page for page in rig.pages if page['kind'] == incident['kind']][-1]['state']}'",
    )


main(trial, plain=True)
