#!/usr/bin/env python3
"""A yard is Clear while a drone's own GPS puts it 30 m inside. Any fix is taken to vouch for the autopilot's drifted estimate.

PX4 and ArduPilot use no 2D fix. After a jam they also let a 3D fix prove itself: PX4 1.14 for 5 s, and ArduPilot under `JammingExpected`.
Meanwhile GPS_RAW_INT has a fix and the true place, and GLOBAL_POSITION_INT goes on by dead reckoning.

1. A drone waits 100 m west of a closed yard. Its GPS is jammed for 20 s, and the wind takes it 50 m east of its estimate.
2. The fix is back, 2D for 5 s and then 3D. For 10 s the drone steers by its estimate to 20 m from the yard, and away. In truth it goes 30 m in.
3. The autopilot takes the receiver back. The station's log is imported and checked.

Expected: a Violation, or Unknown, while the receiver is in the yard.
Control: the autopilot takes the receiver back at once.
"""

from autopilot import *

CLOSED = "{name: closed, type: occupancy, places: yard.geojson, at_most: 0}"
BACK = 30


def trial(rig):
    log = Log(rig)
    drone = log.sender()
    for ms, s in log.times(60):
        steered, drift = -200 + max(0, 80 - 16 * abs(s - BACK - 5)), min(max(s - 10, 0), 20) * 2.5
        unknown = 0 if CONTROL and s >= BACK else drift * min(max((BACK + 15 - s) / 5, 0), 1)
        if 10 <= s < BACK:
            drone.fix(ms, at(-200), estimate=at(steered), fix_type=1)
        else:
            drone.fix(
                ms,
                at(steered + drift),
                estimate=at(steered + drift - unknown),
                fix_type=2 if BACK <= s < BACK + 5 else 3,
            )
    log.judge(CLOSED, "--camera", "1:stills", east=-200)
    need("clear" in log.answers("closed", 50, 58), "no Clear came after the flight")
    answers = log.answers("closed", BACK + 4, BACK + 6.5)
    return "clear" in answers, f"while the receiver is in the yard, that is {brief(answers)}"


main(trial)
