#!/usr/bin/env python3
"""Under `--signing-key`, a radio's unsigned packet makes the agent drop the signed one after it, and a site is Unknown for a lookback.

A telemetry radio puts RADIO_STATUS into the stream, and cannot sign it. PX4 streams CURRENT_MODE, which the agent's library does not know.

1. A drone that signs its packets hovers over a site, and takes no picture. No packet is lost or damaged.
2. Once, the radio's RADIO_STATUS comes just before a CURRENT_MODE.

Expected: the unsigned packet is left out, each signed one counts, and the site stays Clear.
Control: the RADIO_STATUS comes just after the CURRENT_MODE.
"""

from autopilot import *

KEY = bytes(range(1, 33))


def trial(rig):
    rig.up()
    rig.agent(
        "--udp",
        rig.spare,
        "--system",
        1,
        "--camera",
        "1:stills",
        "--signing-key",
        rig.write("key", KEY.hex()),
    )
    drone, met = Sender(rig.spare, key=KEY), 0
    radio = Sender(rig.spare, 51, 68, link=drone.link)

    def hover(ms):
        drone.fix(ms, at())
        if ms == met and not CONTROL:
            radio.radio_status()
        if ms % 2000 == 0:
            drone.mode()
        if ms == met and CONTROL:
            radio.radio_status()

    drone.every(200, hover)
    rig.await_clear()
    met = now() // 2000 * 2000 + 4000
    until(met + 14_000)
    need(
        wait_for(lambda: "clear" in rig.answers("photos", met + 16_000), 40, 2),
        "no Clear came after the lookback",
    )
    doubts = [
        (one["t"] - met, one["until"] - met)
        for one in rig.events("blind")
        if one["until"] > met - 4000
    ]
    need(all(abs(since) < 1000 for since, _ in doubts), f"other doubt came between: {doubts}")
    answers = rig.answers("photos", met + 2000, met + 8000)
    return set(answers) != {
        "clear"
    }, f"the log has doubt at {doubts} ms from that packet, and the site is then {brief(answers)}"


main(trial)
