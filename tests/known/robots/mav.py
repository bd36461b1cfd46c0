"""A made-up MAVLink 2 vehicle, system 1, that hovers at the site."""

import struct

from rig import *


class Vehicle:
    def __init__(self, port):
        self.address, self.booted = ("127.0.0.1", port), now() - 60_000
        self.link, self.sequences, self.lock = (
            socket.socket(type=socket.SOCK_DGRAM),
            {},
            threading.Lock(),
        )

    def send(self, component, message, extra, payload):
        with self.lock:
            sequence = self.sequences[component] = (self.sequences.get(component, -1) + 1) % 256
            body = (
                bytes([len(payload), 0, 0, sequence, 1, component])
                + message.to_bytes(3, "little")
                + payload
            )
            crc = 0xFFFF
            for byte in body + bytes([extra]):
                t = (byte ^ crc) & 255
                t = (t ^ t << 4) & 255
                crc = (crc >> 8 ^ t << 8 ^ t << 3 ^ t >> 4) & 0xFFFF
            self.link.sendto(b"\xfd" + body + struct.pack("<H", crc), self.address)

    def heartbeat(self, component):
        kind, autopilot = (2, 3) if component == 1 else (30, 8)
        self.send(component, 0, 50, struct.pack("<IBBBBB", 0, kind, autopilot, 0, 4, 3))

    def position(self):
        self.send(
            1,
            33,
            104,
            struct.pack(
                "<IiiiihhhH",
                now() - self.booted,
                round(LAT * 1e7),
                round(LON * 1e7),
                50_000,
                50_000,
                0,
                0,
                0,
                1,
            ),
        )

    def picture(self, component, taken, index=0):
        self.send(
            component,
            263,
            133,
            struct.pack(
                "<QIiiii4fiBb",
                0,
                taken - self.booted,
                round(LAT * 1e7),
                round(LON * 1e7),
                50_000,
                50_000,
                1,
                0,
                0,
                0,
                index,
                0,
                1,
            ),
        )

    def idle(self, component):
        self.send(
            component, 262, 12, struct.pack("<IfIfBB", now() - self.booted, 0, 0, 10_000, 0, 0)
        )

    def fly(self, cameras):
        Every(0.2, self.position)
        Every(0.5, lambda: [self.heartbeat(component) for component in (1, *cameras)])
        Every(1, lambda: [self.idle(component) for component in cameras])
