#!/usr/bin/env python3
"""A `recovered` for one kind never lifts the doubt of a budget that counts collects.

1. A budget counts pictures: `of: collect`, `where: {kind: imagery}`, `sum: events`. The robot carries only imagery.
2. Its camera's source has the concerns `collect:imagery`, as in the manual. It crashes, starts again and calls `recovered`.
   The agent logs a `recovered` for the whole doubt, and the collection rule beside it becomes Clear.

Expected: the budget's windows are decided too.
Control: the source's concerns are `collect`.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 6s}"
COUNT = "{name: count, type: budget, places: zones.geojson, of: collect, where: {kind: imagery}, sum: events, under: 50, within: 6s}"
CAMERA = """
camera = Source("camera", concerns=sys.argv[1:], **PLACES)
if camera.crashed_after_ms:
    camera.flush(10)
    camera.recovered(camera.crashed_after_ms, now())
camera.idle(600)
"""


def trial(rig):
    rig.up([PHOTOS, COUNT], [row()])
    rig.agent()
    nav, concerns = rig.source("nav", ["position"]), "collect" if CONTROL else "collect:imagery"
    Every(0.5, lambda: nav.record("position", **at()))
    camera = rig.program(CAMERA, concerns)
    rig.await_clear("count")
    camera.kill()
    crashed = now()
    time.sleep(4)
    rig.program(CAMERA, concerns)
    time.sleep(15)
    rig.await_clear("photos")
    rig.show()
    site, zone = (rig.answers(rule, crashed, crashed + 10_000) for rule in ("photos", "count"))
    if set(site) != {"clear"}:
        raise SetupError(f"the recovery did not clear the site: {site}")
    return set(zone) != {
        "clear"
    }, f"after the recovery the site is {brief(site)}, and the budget of pictures {brief(zone)}"


main(trial)
