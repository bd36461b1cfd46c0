#!/usr/bin/env python3
"""A PX4 drone gets a Violation at a site that it never photographed, since an order that is sent again counts as a new picture.

PX4 follows each trigger with IMAGE_START_CAPTURE. A shutter on a wire gives no answer, so PX4 sends that order three more times,
500 ms apart. The field `confirmation` of COMMAND_LONG marks those as the same order, and so does the picture's number in them.

1. A drone with `--camera 1:stills` and a sensor range of 50 m flies at 20 m/s towards a protected site.
2. It takes its only picture 70 m from the site, and sends what PX4 sends. The station's log is imported and checked.

Expected: no Violation.
Control: the order is sent once.
"""

from autopilot import *

TAKEN = 20


def trial(rig):
    log = Log(rig)
    drone = log.sender()
    for ms, s in log.times(50):
        place = at(-70 + 20 * (s - TAKEN))
        if s == TAKEN:
            drone.trigger(ms, 0)
            drone.captured(ms, place, 0)
        elif (again := (s - TAKEN) * 2) in (1, 2, 3) and not CONTROL:
            drone.order(0, int(again))
        drone.fix(ms, place)
    log.judge(PHOTOS, "--camera", "1:stills", east=-70 - 20 * TAKEN)
    need(log.count("collect"), "the picture was not imported")
    answers = log.answers("photos", TAKEN, TAKEN + 16)
    return (
        "violation" in answers,
        f"1 picture from out of range gave {log.count('collect')} collects, and the site is {brief(answers)}",
    )


main(trial)
