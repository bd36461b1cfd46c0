"""A mission whose files pass 16 MiB cannot be changed at all, however small the change.

The mission has 300 cells of 3,000 corners each: a places file of 23 MB, where 256 MiB are allowed. The order adds one
point site. With --control it has 100 such cells.
"""

import math

from rig import *


def circle(east, north, corners=3000):
    ring = [
        at(
            east + 400 * math.cos(k * math.tau / corners),
            north + 400 * math.sin(k * math.tau / corners),
        )[::-1]
        for k in range(corners)
    ]
    return {"type": "Polygon", "coordinates": [ring + ring[:1]]}


def trial(rig):
    rig.row("d", at(0), kinds="a b")
    rig.rule(
        "crowding",
        "occupancy",
        {f"cell{i}": circle(i % 20 * 1000, i // 20 * 1000) for i in range(100 if CONTROL else 300)},
        at_most=3,
    )
    sites = {"site": point(0)}
    rig.rule("jigsaw", "collection", sites, kinds=["a", "b"], within="10s")
    rig.up()
    sites["new"] = point(100)
    mission = rig.write()
    size = (mission.parent / "crowding.geojson").stat().st_size / 2**20
    done = rig.run(
        "mission", "apply", mission, "--cluster", rig.cluster, "--reason", "a new site", ok=None
    )
    said = " ".join((done.stdout + done.stderr).split())[-400:]
    return (
        done.returncode != 0,
        f"adding one site to a mission with {size:.0f} MiB of places exited {done.returncode}: {said}",
    )


main(trial)
