#!/usr/bin/env python3
"""A program that recovers by the steps of 0.6.0 lifts the doubt about an action that it never hands in.

1. A robot takes a picture and a radio sample in one millisecond, which together break a rule.
2. Its program records the picture, and is killed before it records the sample.
3. It starts again, records what its own log has after `crashed_after_ms`, which is nothing, and calls `recovered`.

Expected (promise 2): that window is not Clear.
Control: the program gives its whole log to `recover`.
"""

from rig import *

BOTH = "{name: both, type: collection, places: sites.geojson, kinds: [imagery, radio], within: 2s}"
CAMERA = """
source = Source("camera", concerns=["collect"], **PLACES)
while now() < int(sys.argv[1]):
    source.idle(0.05)
source.record("collect", t=int(sys.argv[1]), kind="imagery", **HERE)
source.flush(10)
os.kill(os.getpid(), 9)
"""


def trial(rig):
    rig.up([BOTH], [row(kinds="imagery radio")])
    rig.agent()
    robot = rig.source("main", ["position"])
    Every(0.5, lambda: robot.record("position", **at()))
    taken = max(now(), rig.starts) // WINDOW * WINDOW + 15_000
    rig.program(CAMERA, taken).process.wait(90)
    own_log = [dict(type="collect", t=taken, kind=kind, **at()) for kind in ("imagery", "radio")]
    time.sleep(3)
    camera = rig.source("camera", ["collect"])
    crashed = camera.crashed_after_ms
    camera.flush(20)
    if CONTROL:
        camera.recover(own_log)
    else:
        for action in own_log:
            if action["t"] > crashed:
                camera.record(**action)
        camera.recovered(crashed, now())
    Every(0.5, camera.alive)
    rig.await_clear("both")
    answers = rig.answers("both", taken, taken + 1)
    stored = [action["kind"] for action in rig.actions("collect")]
    return answers == ["clear"], f"{stored} is stored, and its window is {brief(answers)}"


main(trial)
