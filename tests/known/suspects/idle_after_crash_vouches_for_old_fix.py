#!/usr/bin/env python3
"""A program that records first crashes, and calls `idle` while it waits for its first fix. The agent then repeats the fix from before the crash.

1. One program reports a robot's positions and actions with the Python client, and records first. The robot is 250 m from a closed cell.
2. The program is killed for 20 s. The autopilot flies on at 17 m/s, under its top speed of 20, into the cell.
3. The program starts again. As the manual says ("while there is nothing to report, call `idle`"), it idles for a second until it has a fix.

Expected: no fix is made up for a run that has had none. The robot breaks no limit, and the cell is not plainly Clear once it is inside.
--control gives the first fix before any `idle`.
"""

from borrow import borrow

borrow("clients")
from rig import *

CLOSED = "{name: closed, type: occupancy, places: cells.geojson, at_most: 0}"
ROBOT = """
robot = Source("robot", concerns=["position", "collect"], records_first=True, **PLACES)
if sys.argv[1] == "idle":
    robot.idle(1)
while True:
    robot.record("position", **json.loads(sys.argv[2]))
    time.sleep(0.5)
"""


def trial(rig):
    rig.up([CLOSED], [row(east=-150)])
    rig.agent()
    program = rig.program(ROBOT, "fix", json.dumps(at(-150)))
    rig.await_clear("closed")
    program.kill()
    crashed = now()
    until(crashed + 20_000)
    rig.program(ROBOT, "fix" if CONTROL else "idle", json.dumps(at(190)))
    time.sleep(12)
    rig.show()
    still = [
        round((event["t"] - crashed) / 1000, 1)
        for event in rig.actions("position")
        if event.get("still")
    ]
    answers = rig.answers("closed", crashed + 16_000, crashed + 18_000)
    broke = [
        record.get("broke")
        for record in rig.ask("verdicts", "--rule", "limits")
        if record["answer"] == "violation"
    ]
    return (
        "clear" in answers or broke,
        f"the agent made up fixes at {still} s; with the robot inside, the cell reads {brief(answers)}; limits broken: {broke}",
    )


main(trial)
