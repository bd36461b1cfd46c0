#!/usr/bin/env python3
"""`access revoke --group` does not reach the open feed of a person who has another group too. It goes on showing the region that was taken away.

Steps: single sign-on. Ada is in the groups north-shift and south-shift, each confined to its region, and has signed in to the console,
which follows `/v1/feed`. `access revoke --group south-shift` is given. Her new requests about the south get 403. Ten seconds later a
southern robot breaks a southern site.

Expected ("acts within seconds"): her feed has ended, or no longer shows the south.
--control revokes both groups.
"""

from provider import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(50000), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0)), "quay": ("south", point(50000))},
        kinds=["imagery", "radio"],
        within="1m",
    )
    rig.up()
    robot = rig.fleet()["s-1"]
    provider = Provider(rig)
    for region in rig.nodes:
        rig.give("north", "access-grant", name=f"{region}-shift", role="operator", regions=[region])
    lines = follow(
        rig, "north", provider.sign_in(rig, "north", "ada", "north-shift", "south-shift")
    )
    wait(lambda: any(line.get("place") == "quay" for line in lines), "the south's verdicts")
    for region in ["south"] + ["north"] * CONTROL:
        rig.order("access", "revoke", "--group", f"{region}-shift")
    time.sleep(10)
    since = now()
    asked = rig.ask(
        "north", "verdicts", token=provider.token("ada", "north-shift", "south-shift"), place="quay"
    )[0]
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="quay")
    time.sleep(10)
    south = [line for line in lines if line["shown"] > since and line.get("place") == "quay"]
    return (
        south,
        f"a new request gets {asked}; her feed has had {len(south)} more records of the south, the last [{rig.brief(south and south[-1])}]",
    )


main(trial, plain=True)
