#!/usr/bin/env python3
"""Each picture of a PX4 drone is stored as two collects, so three pictures break a budget of five.

On the link to its computer, PX4 tells of each picture by CAMERA_TRIGGER and by CAMERA_IMAGE_CAPTURED, with the same number and time.

1. A yard allows under five pictures in 12 s. A drone with `--camera 1:stills` hovers in it.
2. It takes three pictures, two seconds apart, and sends for each what PX4 sends.

Expected: no Violation.
Control: it sends only CAMERA_IMAGE_CAPTURED, as PX4 does to a ground station.
"""

from autopilot import *

COUNT = "{name: count, type: budget, places: yard.geojson, of: collect, sum: events, under: 5, within: 12s}"


def trial(rig):
    rig.up([COUNT])
    rig.agent("--udp", rig.spare, "--system", 1, "--camera", "1:stills")
    drone, times = Sender(rig.spare), []

    def hover(ms):
        if ms in times and not CONTROL:
            drone.trigger(ms, times.index(ms))
        drone.fix(ms, at())
        if ms in times:
            drone.captured(ms, at(), times.index(ms))

    drone.every(200, hover)
    rig.await_clear("count")
    first = now() // 1000 * 1000 + 2000
    times += [first, first + 2000, first + 4000]
    until(first + 16_000)
    need(
        wait_for(lambda: "clear" in rig.answers("count", first + 20_000), 40, 2),
        "no Clear came after the lookback",
    )
    stored, answers = len(rig.events("collect")), rig.answers("count", first, first + 14_000)
    need(stored >= 3, "the pictures were not stored")
    return (
        "violation" in answers,
        f"3 pictures were taken and {stored} are stored; the budget of 5 is {brief(answers)}",
    )


main(trial)
