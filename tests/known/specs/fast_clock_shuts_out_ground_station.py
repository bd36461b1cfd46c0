#!/usr/bin/env python3
"""Under `--signing-key`, a robot's fast clock makes its autopilot refuse the ground station. It needs faketime.

By MAVLink's rules for signing, a vehicle moves its own timestamp up to any that it accepts, and refuses a new sender that is over a minute behind.
ArduPilot also stores that timestamp across boots.

1. The robot's computer is an hour fast, as when local time is taken for UTC. The autopilot has the right time.
2. The agent runs with the vehicle's key, has the cluster's time, and asks its questions.

Expected: no timestamp of the agent's is over a minute ahead of the vehicle's.
Control: the robot's clock is right.
"""

from autopilot import *

KEY = bytes(range(1, 33))


def trial(rig):
    rig.up()
    fast = [] if CONTROL else ["faketime", "-m", "--exclude-monotonic", "-f", "+1h"]
    rig.start(
        *fast,
        JIGSAW,
        "agent",
        "run",
        "d-1",
        "--cluster",
        rig.cluster,
        "--udp",
        rig.spare,
        "--system",
        1,
        "--camera",
        "1:stills",
        "--signing-key",
        rig.write("key", KEY.hex()),
        env=os.environ | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"},
    )
    drone = Sender(rig.spare, key=KEY)
    drone.every(200, lambda ms: drone.fix(ms, at()))
    rig.await_clear()
    ahead = round((drone.accepted / 100 + YEAR_2015_MS - now()) / 1000)
    return (
        ahead > 60,
        f"the vehicle has accepted a timestamp of the agent's that is {ahead} s ahead of the true time",
    )


main(trial)
