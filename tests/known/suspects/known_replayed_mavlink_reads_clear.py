#!/usr/bin/env python3
"""With `--link-delay`, a restarted agent takes signed MAVLink packets that it has already had, as the vehicle's present fixes.

Steps: a made-up vehicle hovers 50 m from a closed cell for 24 s, and signs its packets. Its agent restarts. The vehicle is no longer
heard, and the same packets arrive again at their old pace.

Expected ("only signed packets with rising timestamps count"): the cell is not Clear during the replay.
docs/robot/mavlink.md states this limit. --control leaves out the restart, and waits 30 s so that they are no plain repeats.
"""

import hashlib
import struct

from borrow import borrow

borrow("clients")
from mavlink import Sender, checksum
from rig import *

CLOSED = "{name: closed, type: occupancy, places: cells.geojson, at_most: 0}"
KEY = bytes(range(32))
SEEDS = {0: 50, 24: 24, 33: 104}


def signed(packet, ms):
    body = packet[1:2] + b"\1" + packet[3:-2]
    whole = (
        b"\xfd"
        + body
        + struct.pack("<H", checksum(body + bytes([SEEDS[packet[7]]])))
        + b"\0"
        + ((ms - 1_420_070_400_000) * 100 + packet[4]).to_bytes(6, "little")
    )
    return whole + hashlib.sha256(KEY + whole).digest()[:6]


def trial(rig):
    rig.up([CLOSED], [row(kinds="", east=50)])
    (rig.folder / "key").write_text(KEY.hex())
    port, link, autopilot = free_port(1, skip=40), socket.socket(type=socket.SOCK_DGRAM), Sender(1)

    def start():
        heard = rig.log.read_text().count("\n") if rig.log.exists() else 0
        agent = rig.agent(
            "--udp", port, "--system", 1, "--signing-key", rig.folder / "key", "--link-delay", "0s"
        )
        deadline = now() + 20_000
        while rig.log.read_text().count("\n") == heard and now() < deadline:
            time.sleep(0.2)
        return agent

    def play(packets):
        began = now()
        for ms, packet in packets:
            until(began + ms)
            link.sendto(packet, ("127.0.0.1", port))
        time.sleep(4)
        return rig.answers("closed", began + 8000, began + 18_000)

    agent, base = start(), now()
    made = [
        (ms, packet)
        for ms in range(0, 24_000, 500)
        for packet in (autopilot.gps(60_000 + ms, at(50)), autopilot.position(60_000 + ms, at(50)))
    ]
    packets = [(ms, signed(packet, base + ms)) for ms, packet in made]
    if "clear" not in play(packets):
        raise SetupError("the true packets gave no Clear")
    if CONTROL:
        time.sleep(30)
    else:
        agent.stop()
        start()
    answers = play(packets)
    return "clear" in answers, f"while only old packets arrive, the cell reads {brief(answers)}"


main(trial)
