"""An autopilot's MAVLink 2 packets, over UDP or into a station's log, and signed if it has a key. It answers TIMESYNC."""

import hashlib
import struct

from rig import *

YEAR_2015_MS = 1_420_070_400_000


def checksum(data):
    crc = 0xFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x8408 * (crc & 1)
    return crc


def e7(place):
    return round(place["lat"] * 1e7), round(place["lon"] * 1e7)


class Sender:
    def __init__(self, port, system=1, component=1, key=None, link=None):
        self.ids, self.key, self.sent, self.stamp, self.accepted = (
            bytes([system, component]),
            key,
            0,
            0,
            0,
        )
        self.to, self.link, self.booted = (
            ("127.0.0.1", port),
            link or socket.socket(type=socket.SOCK_DGRAM),
            now() - 100_000,
        )

    def send(self, message, seed, payload):
        payload = payload.rstrip(b"\0") or b"\0"
        body = (
            bytes([len(payload), bool(self.key), 0, self.sent % 256])
            + self.ids
            + message.to_bytes(3, "little")
            + payload
        )
        packet = b"\xfd" + body + struct.pack("<H", checksum(body + bytes([seed])))
        if self.key:
            self.stamp = max(self.stamp + 1, (now() - YEAR_2015_MS) * 100)
            packet += b"\0" + self.stamp.to_bytes(6, "little")
            packet += hashlib.sha256(self.key + packet).digest()[:6]
        self.sent += 1
        self.link.sendto(packet, self.to)

    def every(self, step_ms, function):
        """Calls the function with each multiple of the step, at that time, and answers in between."""

        def loop():
            for ms in itertools.count(now() // step_ms * step_ms, step_ms):
                self.answer_until(ms)
                function(ms)

        threading.Thread(target=loop, daemon=True).start()

    def answer_until(self, ms):
        """Waits until then. A question whose signature is wrong goes unanswered."""
        while (left := ms - now()) > 0:
            self.link.settimeout(left / 1000)
            with suppress(TimeoutError):
                asked = self.link.recv(2048)
                sound = (
                    not self.key or hashlib.sha256(self.key + asked[:-6]).digest()[:6] == asked[-6:]
                )
                if sound and self.key:
                    self.accepted = max(self.accepted, int.from_bytes(asked[-12:-6], "little"))
                if sound and asked[7:10] == b"\x6f\0\0":
                    self.send(
                        111,
                        34,
                        struct.pack("<q", (now() - self.booted) * 10**6)
                        + asked[10 : 10 + asked[1]].ljust(16, b"\0")[8:16],
                    )

    def fix(self, ms, place, amsl=500, estimate=None, fix_type=3):
        """GPS_RAW_INT and GLOBAL_POSITION_INT"""
        self.send(
            24,
            24,
            struct.pack(
                "<QiiiHHHHBB",
                (ms - self.booted) * 1000,
                *e7(place),
                amsl * 1000,
                80,
                80,
                0,
                0,
                fix_type,
                12,
            ),
        )
        self.send(
            33,
            104,
            struct.pack(
                "<IiiiihhhH",
                ms - self.booted,
                *e7(estimate or place),
                amsl * 1000,
                50_000,
                0,
                0,
                0,
                9000,
            ),
        )

    def terrain(self, place, ground, amsl=500):
        """TERRAIN_REPORT, with ArduPilot's default spacing"""
        self.send(136, 1, struct.pack("<iiffHHH", *e7(place), ground, amsl - ground, 100, 0, 504))

    def picture(self, ms, place):
        """CAMERA_FEEDBACK of the first picture"""
        self.send(
            180,
            52,
            struct.pack(
                "<Qii6fHBBB", (ms - self.booted) * 1000, *e7(place), 500, 50, 0, 0, 0, 0, 1, 0, 0, 0
            ),
        )

    def mode(self):
        """CURRENT_MODE"""
        self.send(436, 193, struct.pack("<IIB", 3 << 16, 3 << 16, 1))

    def attitude(self, ms):
        self.send(30, 39, struct.pack("<I6f", ms - self.booted, 0, 0, 1.5, 0, 0, 0))

    def radio_status(self):
        self.send(109, 185, struct.pack("<HHBBBBB", 0, 0, 180, 175, 100, 40, 42))

    def trigger(self, ms, number):
        """CAMERA_TRIGGER, and the two orders to the camera with which PX4 follows it"""
        self.send(112, 174, struct.pack("<QI", (ms - self.booted) * 1000, number))
        self.order(number)
        self.send(76, 152, struct.pack("<7fHBBB", 0, 0, 0, 0, 1, 0, 0, 203, 1, 100, 0))

    def order(self, number, confirmation=0):
        """IMAGE_START_CAPTURE for one picture. A confirmation above 0 marks an order that is sent again."""
        self.send(
            76,
            152,
            struct.pack("<7fHBBB", 0, 0, 1, number + 1, 0, 0, 0, 2000, 1, 100, confirmation),
        )

    def total(self, ms, pictures, device=0):
        """CAMERA_CAPTURE_STATUS of a camera that is idle"""
        self.send(
            262,
            12,
            struct.pack("<IfIfBBiB", ms - self.booted, 0, 0, math.nan, 0, 0, pictures, device),
        )

    def captured(self, ms, place, number):
        """CAMERA_IMAGE_CAPTURED"""
        self.send(
            263,
            133,
            struct.pack(
                "<QIiiii4fiBb",
                ms * 1000,
                ms - self.booted,
                *e7(place),
                500_000,
                50_000,
                1,
                0,
                0,
                0,
                number,
                1,
                1,
            ),
        )


class Log:
    """A station's log of a flight. A `Sender` takes it as its link."""

    STARTS = ms_of("2027-01-05T12:00:00Z")

    def __init__(self, rig):
        self.rig, self.ms, self.content = rig, self.STARTS, bytearray()

    def sendto(self, packet, _):
        self.content += struct.pack(">Q", self.ms * 1000) + packet

    def sender(self, component=1):
        sender = Sender(0, component=component, link=self)
        sender.booted = self.STARTS - 100_000
        return sender

    def times(self, seconds, step_ms=100):
        """Each time of the flight, with the seconds since its start."""
        for self.ms in range(self.STARTS, self.STARTS + seconds * 1000 + 1, step_ms):
            yield self.ms, (self.ms - self.STARTS) / 1000

    def judge(self, rule, *options, east=0):
        """Runs `import` and `check`, and keeps `notes`, `events` and `records`."""
        rig, trace = self.rig, self.rig.folder / "flight/trace.jsonl"
        (rig.folder / "flight.tlog").write_bytes(self.content)
        self.notes = rig.run(
            "import", rig.folder / "flight.tlog", "-o", trace.parent, *options
        ).stderr.replace(str(rig.folder), "")
        self.events = [json.loads(line) for line in trace.read_text().splitlines()]
        mission = rig.mission([rule], self.STARTS, east, f"ends: {rfc(self.ms)}\n")
        rig.write("roster.csv", (rig.folder / "roster.csv").read_text().replace("d-1", "mav-1"))
        done = rig.run("check", mission, trace, "--json", check=False)
        need(done.returncode in (0, 1, 3), done.stderr)
        self.records = [json.loads(line) for line in done.stdout.splitlines()]

    def answers(self, rule, from_s, to_s):
        return words(
            [one for one in self.records if one["rule"] == rule],
            self.STARTS + from_s * 1000,
            self.STARTS + to_s * 1000,
        )

    def count(self, kind):
        return sum(one["type"] == kind for one in self.events)
