#!/usr/bin/env python3
"""A program's crash leaves no doubt if one write to its source's file has failed before it.

1. A camera's program (no `records_first`) can no longer write its file, as on a full disk. One `record` raises, and the program
   goes on. The agent hears of the skipped number, and records doubt until then. The file never learns of that number.
2. Later the program is killed. The camera goes on by itself, and takes a picture that nothing records.
3. The program starts again, with room. It skips the same number for its crash, so the agent sees no gap.

Expected: the crash is doubt, so the picture's window is not Clear.
Control: no write fails. The fault is a limit on the size of the program's files.
"""

import resource

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
CAMERA = """
camera = Source("camera", concerns=["collect"], **PLACES)
while True:
    camera.idle(0.3)
    if os.path.exists(sys.argv[1]):
        os.remove(sys.argv[1])
        try:
            camera.record("collect", kind="imagery", **HERE)
        except OSError:
            pass
"""


def trial(rig):
    rig.up([PHOTOS], [row()])
    rig.agent()
    nav, order = rig.source("nav", ["position"]), rig.folder / "order"
    Every(0.5, lambda: nav.record("position", **at()))
    camera = rig.program(CAMERA, order)
    rig.await_clear("photos")
    order.touch()
    time.sleep(2)
    if not CONTROL:
        size = (rig.folder / "d-1.sources" / "camera.lines").stat().st_size
        resource.prlimit(camera.process.pid, resource.RLIMIT_FSIZE, (size, size))
    order.touch()
    time.sleep(8)

    camera.kill()
    crashed = now()
    picture = crashed + 6000
    until(crashed + 12_000)
    rig.program(CAMERA, order)
    time.sleep(3)
    rig.await_clear("photos")
    rig.show()
    answers = rig.answers("photos", picture, picture + 2000)
    return (
        "clear" in answers,
        f"the program was dead for 12 s and recovered nothing; that time is {brief(rig.answers('photos', crashed, crashed + 12_000))}",
    )


main(trial)
