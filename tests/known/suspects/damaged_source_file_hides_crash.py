#!/usr/bin/env python3
"""One damaged record in a source's file makes its crash leave no doubt.

1. A camera's program (no `records_first`) has been idle since it started, so its file holds one record. It is killed.
2. The camera goes on by itself for 12 s, and nothing records what it does. One bit of that record flips.
3. The program starts again. It recovers nothing.

Expected: the crash is doubt, so those 12 s are not Clear. A refusal to open the file is right too. --control flips no bit.
"""

from borrow import borrow

borrow("clients")
from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
CAMERA = """
Source("camera", concerns=["collect"], **PLACES).idle(600)
"""


def trial(rig):
    rig.up([PHOTOS], [row()])
    rig.agent()
    nav = rig.source("nav", ["position"])
    Every(0.5, lambda: nav.record("position", **at()))
    camera = rig.program(CAMERA)
    rig.await_clear("photos")
    camera.kill()
    crashed = now()
    file = rig.folder / "d-1.sources" / "camera.lines"
    content = bytearray(file.read_bytes())
    content[-3] ^= not CONTROL
    file.write_bytes(content)
    until(crashed + 12_000)
    rig.program(CAMERA)
    time.sleep(12)
    rig.show()
    answers = rig.answers("photos", crashed + 4000, crashed + 10_000)
    return (
        "clear" in answers,
        f"the program was dead for 12 s and recovered nothing; the middle of that time is {brief(answers)}",
    )


main(trial)
