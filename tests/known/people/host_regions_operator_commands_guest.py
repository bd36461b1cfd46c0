#!/usr/bin/env python3
"""An operator who is confined to the north reads the evidence of a third region's robot, and declares it lost, if north's nodes hold it.

Steps: the roster has north, east and south. North and south get nodes, so east is homed on north's. The three share no place.
Ada, an operator of the north, asks for the eastern robot's evidence and the eastern site's verdicts, and gives `agent lose`, which cannot be undone.

Expected ("One that is confined to regions of the roster, on any cluster, sees and changes only their agents and
places"): each exits 2. An operator of the east is refused the north's robot in just that way.
--control runs the same on a cluster without regions.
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
    rig.person("ada", "operator", "north")
    rig.nodes["east"] = rig.nodes["north"]
    rig.fleet()
    rig.await_calm("north")
    own = "--token-file", rig.folder / "ada.token"
    got = {
        "its evidence": '"e-1"'
        in rig.run(
            "evidence", "--agent", "e-1", "--json", "--cluster", rig.cluster, *own, ok=None
        ).stdout,
        "its site's verdicts": "barn" in rig.command("verdicts", "--place", "barn", *own).stdout,
        "agent lose": rig.order("agent", "lose", "e-1", "--from", "now", *own, ok=None).returncode
        == 0,
    }
    allowed = [what for what, done in got.items() if done]
    return allowed, f"of the east, the north's operator was allowed {allowed}"


main(trial, plain=CONTROL)
