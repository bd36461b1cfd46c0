#!/usr/bin/env python3
"""An ArduPilot drone with two shutters is in doubt for good once one has taken a picture more than the other.

ArduPilot answers one question with a CAMERA_CAPTURE_STATUS for each camera, all as component 1. MAVLink tells them apart by `camera_device_id`.

1. A drone with `--camera 1:stills` has two cameras. The first takes one picture, 400 m from a protected site, and reports it.
2. The drone flies to the site and hovers. Each second it gives both totals, 1 and 0. No packet is lost.
3. The station's log is imported and checked.

Expected: the site is Clear, or a note says that two cameras cannot be told apart.
Control: it has only the first camera.
"""

from autopilot import *


def trial(rig):
    log = Log(rig)
    drone = log.sender()
    for ms, s in log.times(120, 200):
        place = at(min(max(s - 10, 0) * 20 - 400, 0))
        if s == 5:
            drone.picture(ms, place)
        if s % 1 == 0:
            drone.total(ms, int(s >= 5), device=1)
        if s % 1 == 0 and not CONTROL:
            drone.total(ms, 0, device=2)
        drone.fix(ms, place)
    log.judge(PHOTOS, "--camera", "1:stills", east=-400)
    need(log.count("collect") == 1, "the picture was not imported")
    answers, noted = log.answers("photos", 40, 110), "camera" in log.notes
    return (
        "clear" not in answers and not noted,
        f"the log gave {log.count('blind')} doubts and {'a' if noted else 'no'} note, and the site is {brief(answers)}",
    )


main(trial)
