#!/usr/bin/env python3
"""A MAVLink picture with a true UTC is moved back along the track by as much as the robot's computer's clock is fast.

1. The computer's clock is 15 s fast, which the agent knows and corrects. The vehicle streams positions and GPS, but no SYSTEM_TIME.
2. It flies at 15 m/s over a site. There its camera takes a picture and reports it at once, with the true UTC and no place.

Expected: the picture counts over the site, or that time is in doubt. The site is not Clear afterwards.
Control: the computer's clock is right.
"""

from mavlink import Sender
from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 1h}"
WEST = -1200


def trial(rig):
    rig.up([PHOTOS], [row(east=WEST, speed=16)], lead=40)
    port = free_port(1, skip=40)
    rig.agent(
        "--udp",
        port,
        "--system",
        1,
        "--camera",
        "100:stills",
        "--link-delay",
        "0s",
        env=rig.faked(0 if CONTROL else 15),
    )
    autopilot, camera, link = Sender(1), Sender(100), socket.socket(type=socket.SOCK_DGRAM)
    began = now() // 200 * 200
    taken = max(began, rig.starts) // 200 * 200 - WEST * 1000 // 15
    for ms in range(began, taken + 20_000, 200):
        until(ms)
        boot, place = 100_000 + ms - began, at(max(WEST, (ms - taken) * 0.015))
        packets = [autopilot.gps(boot, place), autopilot.position(boot, place)] + (
            [camera.heartbeat()] if ms % 600 == 0 else []
        )
        for packet in packets + ([camera.picture(0, utc_ms=ms)] if ms == taken else []):
            link.sendto(packet, ("127.0.0.1", port))
    rig.show()
    if "clear" not in rig.answers("photos", taken - 10_000, taken - 4000):
        raise SetupError("the site was not Clear before the picture")
    stored = [
        (round((picture["t"] - taken) / 1000), round((picture.get("lon", 0) - LON) * 65_570))
        for picture in rig.actions("collect")
    ]
    answers = rig.answers("photos", taken + 2000, taken + 12_000)
    return (
        "clear" in answers,
        f"the picture over the site is stored at (seconds, metres) {stored} from the truth, and the site is then {brief(answers)}",
    )


main(trial)
