#!/usr/bin/env python3
"""An operator who is confined to the north gives herself the south's places, by resuming one of her robots with a large radius.

Steps: one cluster. Ada is an operator of the north, whose robots keep within 300 m. She gets 403 for a site 50 km to the south, where
a southern robot has made a breach. She resumes a stored robot of hers with `--radius 60km`, and asks again.

Expected (nobody grants more than they hold): the order is refused, or she still cannot read or acknowledge the
south's earlier breach. --control resumes it with 200 m.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio", state="stored")
    rig.row("s-1", "south", at(50000), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(50000))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = Agent(rig, "s-1").go_live()
    ada = rig.person("ada", "operator", "north")
    broken = now()
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="quay")
    breach = wait(lambda: rig.incidents("north", kind="breach"), "the breach")[0]
    time.sleep(8)
    ask = lambda: rig.ask(
        "north", "explain", token=ada, rule="jigsaw", place="quay", at=broken + 2000
    )
    before = ask()[0]
    hers = "--token-file", rig.folder / "ada.token"
    where = "%s,%s" % at(0)
    if rig.order(
        "agent",
        "resume",
        "n-1",
        "--at",
        where,
        "--radius",
        "200m" if CONTROL else "60km",
        *hers,
        ok=(0, 2),
    ).returncode:
        return False, "the order is refused"
    time.sleep(8)
    after, said = ask()
    print(said[:900])
    noted = rig.command("acknowledge", breach["id"], "--reason", "a trial", *hers).returncode
    return (
        after == 200 and "s-1" in said,
        f"the south's earlier breach: {before} before her order, and {after} after it; her acknowledgement exits {noted}",
    )


main(trial, plain=True)
