#!/usr/bin/env python3
"""`status` and the page tell the operator to fetch a sensor's record for doubt that no record can lift.

1. One drone beside a cell that may hold none. Its agent first starts 20 s after the mission, so its position until then is in doubt.
2. `status` lists "Fetch the sensors' own record from d-1: N verdicts at risk wait; run: jigsaw agent import d-1 FILE".
3. The operator does so, as robots.md says: stops the agent, imports a card for the whole time, and starts it again.

Expected (alerts.md, Pages: the list says what to do for the verdicts that wait): either no such advice is given, or following it
decides at least one verdict. Doubt about position is never lifted, so the same advice stays.
`--control` has a site in place of the cell, and the camera's own `blind` for that time.
"""

import time

from rig import CONTROL, JIGSAW_RULE, NORTH, iso, need, play, point, row, square, until


def steps(t):
    rule = (
        JIGSAW_RULE
        if CONTROL
        else "{name: keep-out, type: occupancy, places: cells.geojson, at_most: 0}"
    )
    t.write_mission(
        [row("d-1", "squad-1", "north", NORTH, "imagery radio" if CONTROL else "imagery")],
        [rule],
        starts_in=-20,
        sites=[point("depot", NORTH)],
        cells=[square("yard", (NORTH[0] + 0.002, NORTH[1]), 0.0005)],
    )
    t.up()
    robot = t.robot("d-1", NORTH)
    t.on_time("d-1")
    if CONTROL:
        robot.source.record("blind", until=int(time.time() * 1000), concerns=["collect"])

    def advice():
        lines = t.run("status", "--cluster", t.c).stdout.splitlines()
        return next((line.strip() for line in lines if "agent import d-1 FILE" in line), None)

    need(lambda: any(v["evidence"] == "lost" for v in t.ask("verdicts")), 40, "lost evidence")
    if not (before := until(advice, 12, pause=2)):
        return False, "no record is asked for"
    last = time.time() - 1
    time.sleep(1)
    robot.stop_agent()
    (t.dir / "card.csv").write_text(f"time,lat,lon\n{iso(last - 0.5)},{NORTH[0]},{NORTH[1]}\n")
    (t.dir / "none.csv").write_text("time,lat,lon\n")
    said = t.run(
        "agent",
        "import",
        "d-1",
        "card.csv",
        "--cluster",
        t.c,
        "--from",
        iso(t.starts),
        "--until",
        iso(last),
    ).stderr.splitlines()[-1]
    if CONTROL:
        t.run(
            "agent",
            "import",
            "d-1",
            "none.csv",
            "--kind",
            "radio",
            "--cluster",
            t.c,
            "--from",
            iso(t.starts),
            "--until",
            iso(last),
        )
    robot.start_agent()
    if until(lambda: not advice(), 30, pause=2):
        return False, "the record settled what waited for it"
    return True, f'advised "{before}"; the import said "{said}"; 30 s later: "{advice()}"'


play(steps)
