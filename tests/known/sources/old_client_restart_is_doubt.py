#!/usr/bin/env python3
"""A clean restart of a program with the Python client of 0.6.0 leaves Unknown for good.

1. A camera's program, with that client, stops cleanly. It takes no picture until it starts again 6 s later.

Expected (promise 9): those windows are Clear, as with an agent of 0.6.0.
`$OLD_JIGSAW` names the launcher of 0.6.0. Control: the program has this release's client.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
CAMERA = """
import sys
from jigsaw_robot import Source
with Source("camera", concerns=["collect"], socket=sys.argv[1], folder=sys.argv[2]) as source:
    source.idle(float(sys.argv[3]))
"""


def trial(rig):
    client = CLIENT if CONTROL else Path(os.environ["OLD_JIGSAW"]).parent / "robot-clients/python"

    def watch(seconds):
        arguments = [rig.socket_of(), rig.folder / "camera", seconds]
        command = [sys.executable, "-B", "-c", CAMERA, *arguments]
        return rig.start(command, env={"PYTHONPATH": str(client)}).process

    rig.up([PHOTOS], [row()])
    rig.agent()
    robot = rig.source("main", ["position"])
    Every(0.5, lambda: robot.record("position", **at()))
    if watch(20).wait(90):
        raise SetupError("the camera's program failed")
    stopped = now()
    time.sleep(6)
    watch(200)
    rig.await_clear("photos")
    answers = rig.answers("photos", stopped, stopped + 6000)
    return set(answers) != {"clear"}, f"the windows of the restart are {brief(answers)}"


main(trial)
