#!/usr/bin/env python3
"""The doubt for a program's crash ends 30 s after its first recovered action, and the rest of the crash is Clear.

1. A camera's program (no `records_first`) and the agent are killed together. The camera goes on by itself for 50 s.
   It takes a picture after 2 s, and one after 43 s.
2. The program starts first, and recovers as robot-clients/README.md says. Its own log is whole only for the first 10 s, so
   it records the first picture, and calls `recovered` for those 10 s alone.
3. The agent starts.

Expected (robot-clients/README.md: "the doubt runs until the agent hears of the crash"): the window of the
second picture, which nobody has vouched for, is not Clear.
Control: the agent is back before the program.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
CAMERA = """
camera = Source("camera", concerns=["collect"], **PLACES)
if camera.crashed_after_ms:
    camera.flush(1)
    camera.record("collect", t=int(sys.argv[1]), kind="imagery", **HERE)
    camera.recovered(camera.crashed_after_ms, int(sys.argv[2]))
camera.idle(600)
"""


def trial(rig):
    rig.up([PHOTOS], [row()])
    agent = rig.agent()
    nav = rig.source("nav", ["position"])
    Every(0.5, lambda: nav.record("position", **at()))
    camera = rig.program(CAMERA)
    rig.await_clear("photos")

    camera.kill()
    agent.kill()
    crashed = now()
    first, second = crashed + 2000, crashed + 43_000
    until(crashed + 50_000)
    if CONTROL:
        rig.agent()
        nav.flush(30)
    rig.program(CAMERA, first, crashed + 10_000)
    time.sleep(3)
    if not CONTROL:
        rig.agent()
    nav.flush(30)
    rig.await_clear("photos")
    rig.show()
    if "violation" not in rig.answers("photos", first + 300, first + 1500):
        raise SetupError("the first picture is no Violation")
    answers = rig.answers("photos", second, second + 1500)
    return "clear" in answers, (
        f"the program was dead for 50 s and vouched for 10; those windows are {brief(rig.answers('photos', crashed, crashed + 50_000))}, "
        f"and the unreported picture's are {brief(answers)}"
    )


main(trial)
