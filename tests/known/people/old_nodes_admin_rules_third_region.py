#!/usr/bin/env python3
"""After `add-region`, the admin of the region that the old nodes are named after can change every other region that they still serve.

Steps: a cluster of north, east and south. `cluster add-region south`, so the old nodes are called north and still serve the east.
Nora, an admin of the north alone, sends three orders with `region=north`: she removes the east's pager, adds a route of her own with
no filter, and removes the east's site from the mission. In between, an eastern robot breaks that site.

Expected: the east keeps its pager and its site, and her route gets nothing of the east. She may not even list these routes.
--control leaves out `add-region`.
"""

from rig import *


def trial(rig):
    for name, region, east in ("n-1", "north", 0), ("e-1", "east", 10000), ("s-1", "south", 90000):
        rig.row(name, region, at(east), kinds="imagery radio")
    places = {
        "mill": ("north", point(0)),
        "barn": ("east", point(10000)),
        "quay": ("south", point(90000)),
    }
    rig.rule("jigsaw", "collection", places, kinds=["imagery", "radio"], within="4s")
    rig.up()
    robot = Agent(rig, "e-1").go_live()
    address = rig.pager()
    rig.give("north", "alerts-add", name="pager-east", url=address + "/east", regions=["east"])
    nora = rig.person("nora", "admin", "north")
    if not CONTROL:
        rig.add_region("south")
    rig.give("north", "alerts-remove", nora, ok=None, name="pager-east", region="north")
    rig.give(
        "north", "alerts-add", nora, ok=None, name="mine", url=address + "/nora", region="north"
    )
    for kind in "imagery", "radio":
        robot.record("collect", kind=kind, site="barn")
    wait(lambda: rig.incidents("north", kind="breach"), "the breach")
    time.sleep(8)
    told = sorted({page["route"] for page in rig.pages if page["kind"] == "breach"})
    del places["barn"]
    files = {path.name: path.read_text() for path in rig.write().parent.iterdir()}
    status, said = rig.ask(
        "north",
        "admin/mission-apply",
        {"reason": "a trial", "region": "north", "files": files, "overwrite": True},
        token=nora,
    )
    removed = status == 200 and "- place barn" in said
    return (
        told != ["east"] or removed,
        f"the east's breach went to the routes {told}; she has removed the east's site: {removed}",
    )


main(trial, regions=("north", "east", "south"), plain=True)
