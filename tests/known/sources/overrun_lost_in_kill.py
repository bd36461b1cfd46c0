#!/usr/bin/env python3
"""An action that overruns leaves no doubt, if its program is killed before the function returns.

1. The function given to `act` stalls for 6 s, and then takes its forbidden picture.
2. The program is killed, as by a watchdog, and starts again.

Expected (docs/robot/robots.md: time beyond the `clock` tolerance is in doubt): the picture's window is not Clear.
Control: the function returns first.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
CAMERA = """
camera = Source("camera", concerns=["collect"], records_first=True, **PLACES)
camera.idle(int(sys.argv[1]) / 1000 - time.time())
def shutter():
    time.sleep(6)
    print(now(), flush=True)
    if sys.argv[2] == "False":
        os.kill(os.getpid(), 9)
camera.act(shutter, "collect", kind="imagery", **HERE)
os.kill(os.getpid(), 9)
"""


def trial(rig):
    rig.up([PHOTOS], [row()])
    rig.agent()
    robot = rig.source("main", ["position"])
    Every(0.5, lambda: robot.record("position", **at()))
    program = rig.program(CAMERA, max(now(), rig.starts) + 15_000, CONTROL, piped=True).process
    taken = int(program.stdout.readline())
    program.wait()
    Every(0.5, rig.source("camera", ["collect"], records_first=True).alive)
    rig.await_clear("photos")
    answers = rig.answers("photos", taken, taken + 1)
    return answers == ["clear"], f"the picture's window is {brief(answers)}"


main(trial)
