#!/usr/bin/env python3
"""`agent import` gives one robot the pictures of all robots, if their names are numbers and the column is headed `uav`.

1. Robots `1` and `2` work 30 m apart in a zone that allows under 4 pictures an hour. `1` takes one picture and `2` takes two. All are logged.
2. The team's table lists the three under `uav,time,lat,lon`. It is imported on robot `1`.

Expected (docs/robot/robots.md: "If it names robots, only this one's rows count"): the log lacks nothing, or the table is refused.
There is no Violation. --control heads the column `agent`.
"""

from borrow import borrow

borrow("clients")
from rig import *

PHOTOS = "{name: photos, type: budget, of: collect, sum: events, places: zones.geojson, under: 4, within: 1h}"


def trial(rig):
    rig.up([PHOTOS], [row("1"), row("2", east=30)])
    first = rig.agent(name="1")
    rig.agent(name="2")
    where = {"1": at(), "2": at(30)}
    robots = {name: rig.source("robot", ["position", "collect"], name=name) for name in where}
    Every(0.5, lambda: [robots[name].record("position", **where[name]) for name in where])
    rig.await_clear("photos")
    began, rows = now(), []
    for name in "122":
        time.sleep(2)
        robots[name].record("collect", t=(t := now()), kind="imagery", **where[name])
        rows.append(f"{name},{rfc(t)},{where[name]['lat']:.7f},{where[name]['lon']:.7f}\n")
    time.sleep(4)
    first.stop()
    (rig.folder / "card.csv").write_text(
        ("agent" if CONTROL else "uav") + ",time,lat,lon\n" + "".join(rows)
    )
    done = rig.run(
        "agent",
        "import",
        "1",
        rig.folder / "card.csv",
        "--cluster",
        rig.cluster,
        "--from",
        rfc(began),
        "--until",
        rfc(t + 1000),
        check=False,
    )
    print(done.returncode, done.stderr)
    if done.returncode and CONTROL:
        raise SetupError("the import was refused")
    rig.agent(name="1")
    time.sleep(12)
    own, answers = len(rig.actions("collect", "1")), rig.answers("photos", began, now() - 5000)
    return (
        own != 1,
        f"robot 1 took one picture and its log has {own}; with 3 pictures taken, the budget of 4 reads {brief(answers)}",
    )


main(trial)
