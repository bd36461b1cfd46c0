#!/usr/bin/env python3
"""A confined admin's own alert route is sent the breaches of a region that her nodes come to host later.

Steps: a regional cluster. Nora, an admin of the north, adds a route for the north. The cluster's admin then adds a region `east`
to the roster, with a robot and a site 10 km away. North's nodes host it. The eastern robot alone breaks the eastern site.

Expected (contract-next, point 10; P81): her route is told nothing of that breach, as her `incidents` are not.
--control has the breach in the south, which has its own nodes.
"""

from rig import *


def trial(rig):
    for name, region, east in ("n-1", "north", 0), ("s-1", "south", 90000):
        rig.row(name, region, at(east), kinds="imagery radio")
    places = {"mill": ("north", point(0)), "quay": ("south", point(90000))}
    rig.rule("jigsaw", "collection", places, kinds=["imagery", "radio"], within="4s")
    rig.up()
    robots = rig.fleet()
    nora = rig.person("nora", "admin", "north")
    rig.give(
        "north",
        "alerts-add",
        nora,
        name="mine",
        url=rig.pager() + "/nora",
        region="north",
        regions=["north"],
    )
    rig.row("e-1", "east", at(10000), kinds="imagery radio")
    since = rig.apply()
    places["barn"] = ("east", point(10000))
    sleep_until(rig.apply() + 1000)
    rig.nodes["east"] = rig.nodes["north"]
    robots["e-1"] = Agent(rig, "e-1", first_window=since // rig.window).go_live(since)
    time.sleep(3)
    robot, site = ("s-1", "quay") if CONTROL else ("e-1", "barn")
    for kind in "imagery", "radio":
        robots[robot].record("collect", kind=kind, site=site)
    wait(lambda: rig.incidents("south", kind="breach"), "the breach")
    time.sleep(8)
    told = [page for page in rig.pages if site in json.dumps(page) and page["kind"] == "breach"]
    listed = site in rig.ask("north", "incidents", token=nora)[1]
    return (
        told,
        f"her incidents have the breach: {listed}; her route got {json.dumps(told[:1])[:700]}",
    )


main(trial)
