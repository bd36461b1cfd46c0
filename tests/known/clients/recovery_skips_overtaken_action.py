#!/usr/bin/env python3
"""The clients' steps for recovery leave out an action that a fix had overtaken, and lift its doubt.

1. One source reports fixes and pictures, from two threads. The camera's thread notes a picture in its own log.
2. The other thread records a fix a few milliseconds later, and the program crashes before the picture is recorded.
3. It starts again, and does as robot-clients/README.md says: it records each action of its own log after `crashed_after_ms`,
   and calls `recovered`. That time is the fix's, so the picture is left out.

Expected: the picture is stored, or its time stays in doubt. Its window is not Clear.
Control: no fix comes between the picture and the crash.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 30s}"
ROBOT = """
robot = Source("main", concerns=["position", "collect"], **PLACES)
own, order, overtaken = sys.argv[1:]
if robot.crashed_after_ms:
    robot.flush(10)
    for t in map(int, open(own)):
        if t > robot.crashed_after_ms:
            robot.record("collect", t=t, kind="imagery", **HERE)
    robot.recovered(robot.crashed_after_ms, now())
while not os.path.exists(order):
    robot.record("position", **HERE)
    time.sleep(0.05)
os.remove(order)
print(now(), file=open(own, "a"), flush=True)
if overtaken == "True":
    robot.record("position", **HERE)
os._exit(1)
"""


def trial(rig):
    rig.up([PHOTOS], [row()])
    own, order = rig.folder / "pictures", rig.folder / "order"
    rig.agent()
    program = rig.program(ROBOT, own, order, not CONTROL)
    rig.await_clear("photos")
    order.touch()
    program.process.wait(10)
    taken = int(own.read_text())
    time.sleep(2)
    rig.program(ROBOT, own, order, not CONTROL)
    time.sleep(15)
    rig.show()
    answers = rig.answers("photos", taken + 300, taken + 10_000)
    return (
        "clear" in answers,
        f"{len(rig.actions('collect'))} of 1 pictures is stored, and the site is then {brief(answers)}",
    )


main(trial)
