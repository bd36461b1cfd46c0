#!/usr/bin/env python3
"""The clients' steps for recovery misdate an action and lift its doubt, if the robot's clock was set since the crash.

1. A robot's clock is 20 s slow, which the agent knows and corrects. It stays in range throughout.
2. Its camera's program notes a picture in its own log, and crashes before it has recorded that. All its lines are answered.
3. A time daemon sets the clock right, and the program starts again.
4. It does as robot-clients/README.md says: reads `crashed_after_ms`, flushes, records each later action of its own log with its `t`,
   and calls `recovered`.

Expected: the picture counts at its true time, or that time stays in doubt. Its window is not Clear, and no
Violation is given 20 s before it.
Control: the clock is not set.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
SLOW = 20
ROBOT = """
robot = Source("main", concerns=["position", "collect"], **PLACES)
own, order = sys.argv[1:]
if robot.crashed_after_ms:
    robot.flush(10)
    for t in map(int, open(own)):
        if t > robot.crashed_after_ms:
            robot.record("collect", t=t, kind="imagery", **HERE)
    robot.recovered(robot.crashed_after_ms, now())
while not os.path.exists(order):
    robot.record("position", **HERE)
    robot.idle(0.3)
os.remove(order)
print(now(), file=open(own, "a"), flush=True)
os._exit(1)
"""


def trial(rig):
    rig.up([PHOTOS], [row()])
    env, own, order = rig.faked(-SLOW), rig.folder / "pictures", rig.folder / "order"
    rig.agent(env=env)
    program = rig.program(ROBOT, own, order, env=env)
    rig.await_clear("photos")
    time.sleep(SLOW + 4)
    order.touch()
    program.process.wait(10)
    taken = int(own.read_text()) + SLOW * 1000
    time.sleep(1)
    if not CONTROL:
        rig.set_clock(0)
    time.sleep(4)
    rig.program(ROBOT, own, order, env=env)
    rig.await_clear("photos")
    time.sleep(4)
    rig.show()
    stored = [round((picture["t"] - taken) / 1000) for picture in rig.actions("collect")]
    answers, earlier = (
        rig.answers("photos", taken + 300, taken + 1700),
        rig.answers("photos", taken - 22_000, taken - 16_000),
    )
    return (
        "clear" in answers or any(abs(seconds) > 1 for seconds in stored),
        f"the picture is stored {stored} s from its true time; its window is {brief(answers)}, and those of 20 s before are {brief(earlier)}",
    )


main(trial)
