#!/usr/bin/env python3
"""`agent import` on a parked robot ends its `off`: right Clears are put in question, and the robot blocks its places.

1. A robot has 2 s of doubt about its pictures. It lands 70 m from a cell, says `off` for an hour, and its agent stops cleanly.
   The cell and the site are Clear while it is parked.
2. As docs/robot/robots.md says, the camera's card is imported, and the agent is started again. The robot stays parked.

Expected ("with `until` marked, it blocks nothing"): the parked time stays Clear, with no mark.
Control: the agent is started again with no import.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
BAN = "{name: ban, type: occupancy, places: cells.geojson, at_most: 0}"
HERE = at(30)


def trial(rig):
    rig.up([PHOTOS, BAN], [row(east=30)])
    agent = rig.agent()
    robot = rig.source("main", ["position", "collect"])
    beat = Every(0.5, lambda: robot.record("position", **HERE))
    rig.await_clear("photos")
    blind = now()
    robot.record("blind", t=blind, until=blind + 2000, concerns=["collect"])
    time.sleep(8)
    beat.stop()
    parked = now()
    robot.record("off", until=parked + 3_600_000, **HERE)
    robot.flush(10)
    robot.close()
    agent.stop()
    time.sleep(15)
    if set(rig.answers("ban", parked, now() - 5000)) != {"clear"}:
        raise SetupError("the parked time is not Clear")

    if not CONTROL:
        card = rig.folder / "card.csv"
        card.write_text(f"time,lat,lon\n{rfc(blind + 1001)},{HERE['lat']},{HERE['lon']}\n")
        print(
            rig.run(
                "agent",
                "import",
                "d-1",
                card,
                "--cluster",
                rig.cluster,
                "--from",
                rfc(blind - 2000),
                "--until",
                rfc(parked - 500),
            ).stderr
        )
    rig.agent()
    time.sleep(25)
    rig.show()
    cell, site = (rig.answers(rule, parked + 2000, now() - 5000) for rule in ("ban", "photos"))
    return set(cell + site) != {
        "clear"
    }, f"while the robot is parked, the cell is {brief(cell)}, and the site {brief(site)}"


main(trial)
