#!/usr/bin/env python3
"""Each region has its own route. A robot of north falls silent beside a site of south, and neither route is ever paged.

Steps: a regional cluster, with `alerts add pager-R URL --region R --unknown-after 5s` for each region. A northern robot can reach one
site, which is south's. It is jammed. `incidents` lists an open `blocked` incident, with the region north. The routes are watched for 45 s.

Expected (docs/shift/alerts.md: "an incident belongs to the regions of its agents", "`--region` errs towards alerting"):
some route is paged. It is the region's first page, so no allowance holds it back.
--control gives that site to north.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(-5000), kinds="imagery radio")
    rig.row("n-2", "north", at(0), kinds="imagery radio")
    rig.row("s-1", "south", at(200), kinds="imagery radio")
    places = {"mill": ("north", point(-5000)), "ford": ("north" if CONTROL else "south", point(50))}
    rig.rule("jigsaw", "collection", places, kinds=["imagery", "radio"], within="1m")
    rig.up()
    robot = rig.fleet()["n-2"]
    address = rig.pager()
    for region in rig.nodes:
        rig.order(
            "alerts",
            "add",
            f"pager-{region}",
            f"{address}/{region}",
            "--region",
            region,
            "--unknown-after",
            "5s",
        )
    rig.await_calm("north")
    robot.jammed = True
    rig.say("n-2 is jammed")
    incident = wait(lambda: rig.incidents("north", kind="blocked", open="true"), "the incident")[0]
    told = lambda: [page["route"] for page in rig.pages if page["kind"] == "blocked"]
    poll(told, 45)
    rig.command("incidents", "--open")
    return (
        not told(),
        f"the open incident is of {incident['regions']}; the routes told of it are {told()}",
    )


main(trial)
