#!/usr/bin/env python3
"""A crashed camera's pictures are imported from its card, and its program later recovers them too. Each counts twice.

1. A site allows under 3 pictures an hour. The camera's program crashes, and the camera takes two pictures by itself.
2. The agent is stopped, and `agent import` adds the two from the card.
3. The agent and the program start. The program recovers the same two, as robot-clients/README.md says.

Expected: two pictures are stored, and there is no Violation. --control leaves out the import.
"""

from borrow import borrow

borrow("clients")
from rig import *

PHOTOS = "{name: photos, type: budget, of: collect, sum: events, places: zones.geojson, under: 3, within: 1h}"
CAMERA = """
camera = Source("camera", concerns=["collect"], **PLACES)
if camera.crashed_after_ms:
    camera.flush(20)
    for t in sys.argv[1:]:
        camera.record("collect", t=int(t), kind="imagery", **HERE)
    camera.recovered(camera.crashed_after_ms, now())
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
    crashed = now()
    pictures = crashed + 3000, crashed + 6000
    until(crashed + 36_000)
    agent.stop()
    if not CONTROL:
        card = rig.folder / "card.csv"
        card.write_text("time,lat,lon\n" + "".join(f"{rfc(t)},{LAT},{LON}\n" for t in pictures))
        print(
            rig.run(
                "agent",
                "import",
                "d-1",
                card,
                "--cluster",
                rig.cluster,
                "--from",
                rfc(crashed - 2000),
                "--until",
                rfc(crashed + 20_000),
            ).stdout
        )
    rig.agent()
    nav.flush(30)
    rig.program(CAMERA, *pictures)
    time.sleep(15)
    rig.show()
    answers = rig.answers("photos", crashed, now() - 4000)
    return (
        "violation" in answers,
        f"2 pictures were taken and {len(rig.actions('collect'))} are stored; the site reads {brief(answers)}",
    )


main(trial)
