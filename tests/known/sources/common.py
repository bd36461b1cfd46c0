"""What the scripts beside it share: a scratch folder, ports, processes, missions and a few MAVLink 2 packets."""

import ctypes
import json
import math
import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from datetime import UTC, datetime, timezone
from pathlib import Path

CONTROL = "--control" in sys.argv
WINDOW = 2000
PAST = 1_700_000_000_000
AUTOPILOT, CAMERA, SECOND_CAMERA = 1, 100, 101
VIDEO_START, VIDEO_STOP, IMAGE_START = 2500, 2501, 2000


class Wrong(Exception):
    """The bug shows."""


class Trouble(Exception):
    """The set-up failed."""


def need(holds, complaint):
    if not holds:
        raise Trouble(complaint)


def now():
    return round(time.time() * 1000)


def sleep_until(ms):
    time.sleep(max(0, ms - now()) / 1000)


def wait_for(condition, seconds, pause=0.3):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return value


def last_line(text):
    return (text.strip().splitlines() or ["nothing"])[-1][:250]


def rfc3339(ms):
    return (
        datetime.fromtimestamp(ms / 1000, UTC)
        .isoformat(timespec="milliseconds")
        .replace("+00:00", "Z")
    )


def to_ms(text):
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def edge(ms):
    return -(-ms // WINDOW) * WINDOW


def at(east, north=0):
    """[longitude, latitude] so many metres from the origin."""
    return [
        round(8 + east / (111_320 * math.cos(math.radians(47))), 7),
        round(47 + north / 111_171, 7),
    ]


def square(east, half):
    return [
        at(east + x * half, y * half) for x, y in ((-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1))
    ]


def features(**geometries):
    return {
        "type": "FeatureCollection",
        "features": [
            {"type": "Feature", "id": name, "properties": {}, "geometry": geometry}
            for name, geometry in geometries.items()
        ],
    }


def sites(**easts):
    return features(
        **{name: {"type": "Point", "coordinates": at(east)} for name, east in easts.items()}
    )


NO_IMAGERY = {"type": "collection", "kinds": ["imagery"], "within": "60s"}
NO_ENTRY = {"type": "occupancy", "at_most": 0}


def row(name, place, kinds="", sensor_range=0, speed=20):
    return f"{name},s,r,{place[1]},{place[0]},{speed},{kinds},{sensor_range}"


def answers(text, place):
    """{window's start: answer}; a Clear that is marked in any way is not 'clear'."""
    found = {}
    for record in map(json.loads, text.splitlines()):
        if record["place"] == place:
            marked = record["answer"] == "clear" and (
                record.get("contradicted") or record.get("evidence") == "lost"
            )
            for ms in range(to_ms(record["from"]), to_ms(record["to"]), WINDOW):
                found[ms] = "marked" if marked else record["answer"]
    return found


class Rig:
    def __init__(self, folder):
        self.folder, self.base, self.claim, self.used = folder, None, None, 0

    def base_port(self):
        """A free block of 110 ports: ten for feeds, of which the first stays bound as a claim, then a cluster's."""
        if self.base is None:
            need("PORTS" in os.environ, "set PORTS=FIRST-LAST")
            first, last = map(int, os.environ["PORTS"].split("-"))
            for block in range(first, last - 108, 110):
                claim = socket.socket()
                with suppress(OSError):
                    claim.bind(("127.0.0.1", block))
                    for port in range(block + 1, block + 110):
                        with socket.socket() as probe:
                            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                            probe.bind(("127.0.0.1", port))
                    self.base, self.claim = block, claim
                    break
                claim.close()
            need(self.base, "no free block of 110 ports in PORTS")
        return self.base + 10

    def port(self):
        self.used += 1
        return self.base_port() - 10 + self.used

    def start(self, *args, **options):
        options = {
            "stdin": subprocess.DEVNULL,
            "stdout": subprocess.DEVNULL,
            "stderr": subprocess.DEVNULL,
            **options,
        }
        return subprocess.Popen(["./jigsaw", *map(str, args)], text=True, **options)

    def run(self, *args):
        return subprocess.run(
            ["./jigsaw", *map(str, args)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=150,
        )

    def must(self, *args):
        done = self.run(*args)
        need(
            done.returncode == 0,
            f"`{args[0]}` exited with {done.returncode}: {last_line(done.stderr)}",
        )
        return done.stdout

    def mission(self, starts, rows, rule, places, name="places.geojson"):
        """`places` is GeoJSON, or the bytes of a file."""
        (self.folder / name).write_bytes(
            places if isinstance(places, bytes) else json.dumps(places).encode()
        )
        (self.folder / "roster.csv").write_text(
            "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n" + "\n".join(rows) + "\n"
        )
        (self.folder / "mission.yaml").write_text(
            f"name: trial\nstarts: {rfc3339(starts)}\nwindow: 2s\nroster: roster.csv\nrules:\n"
            f"  - {json.dumps({'name': 'rule', **rule, 'places': name})}\n"
        )
        return self.folder / "mission.yaml"

    def trace(self, events):
        (self.folder / "trace.jsonl").write_text(
            "".join(json.dumps(event) + "\n" for event in events)
        )
        return self.folder / "trace.jsonl"

    def check(self, mission, trace):
        done = self.run("check", mission, trace, "--json")
        need(
            done.returncode in (0, 1, 2, 3),
            f"`check` exited with {done.returncode}: {last_line(done.stderr)}",
        )
        return done

    def imported(self, timed_packets):
        """The folder that `import` makes of these packets."""
        log = self.folder / "flight.tlog"
        log.write_bytes(
            b"".join(struct.pack(">Q", ms * 1000) + packet for ms, packet in timed_packets)
        )
        self.must("import", log, "-o", self.folder / "imported")
        return self.folder / "imported"

    def cluster(self, mission):
        self.must(
            "cluster",
            "up",
            self.folder / "c",
            "--mission",
            mission,
            "--base-port",
            self.base_port(),
        )
        return self.folder / "c"

    def listening_agent(self, cluster, name, port, *options):
        said = self.folder / f"agent-{now()}.log"
        with open(said, "w") as log:
            process = self.start(
                "agent",
                "run",
                name,
                "--cluster",
                cluster,
                "--udp",
                f"127.0.0.1:{port}",
                *options,
                stderr=log,
            )
        return process, lambda: "Listening for MAVLink" in said.read_text()


def checksum(data):
    crc = 0xFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x8408 * (crc & 1)
    return crc


class Component:
    """One MAVLink sender, with its own sequence of packets."""

    def __init__(self, component, system=1):
        self.system, self.component, self.sent = system, component, 0

    def packet(self, message, seed, payload):
        payload = payload.rstrip(b"\0") or b"\0"
        body = (
            bytes([len(payload), 0, 0, self.sent % 256, self.system, self.component])
            + message.to_bytes(3, "little")
            + payload
        )
        self.sent += 1
        return b"\xfd" + body + struct.pack("<H", checksum(body + bytes([seed])))

    def heartbeat(self, vehicle_type=30):
        return self.packet(0, 50, struct.pack("<IBBBBB", 0, vehicle_type, 8, 0, 4, 3))

    def position(self, boot_ms, place):
        return self.packet(
            33,
            104,
            struct.pack(
                "<IiiiihhhH",
                boot_ms,
                round(place[1] * 1e7),
                round(place[0] * 1e7),
                500_000,
                50_000,
                0,
                0,
                0,
                9000,
            ),
        )

    def command(self, command, target, *params):
        return self.packet(
            76,
            152,
            struct.pack("<7fHBBB", *params, *[0] * (7 - len(params)), command, 1, target, 0),
        )

    def ack(self, command, result=0, to=(255, 190)):
        return self.packet(77, 143, struct.pack("<HBBiBB", command, result, 0, 0, *to))

    def capture_status(self, boot_ms, recording=False, images=0, device=0):
        return self.packet(
            262, 12, struct.pack("<IfIfBBiB", boot_ms, 0, 0, 10_000, 0, recording, images, device)
        )

    def image_captured(self, boot_ms, index, place=(0, 0)):
        return self.packet(
            263,
            133,
            struct.pack(
                "<QIiiii4fiBb",
                0,
                boot_ms,
                round(place[1] * 1e7),
                round(place[0] * 1e7),
                0,
                0,
                1,
                0,
                0,
                0,
                index,
                0,
                1,
            ),
        )


def descendants():
    children = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError, IndexError):
            fields = stat.read_text(errors="replace").rpartition(")")[2].split()
            if fields[0] != "Z":
                children.setdefault(int(fields[1]), []).append(int(stat.parent.name))
    found, parents = [], [os.getpid()]
    while parents:
        own = children.pop(parents.pop(), [])
        found += own
        parents += own
    return found


def main(case, seconds=300):
    """Runs the case, which returns what it saw or raises Wrong, and ends all that it started."""

    def stop(*_):
        raise Trouble("interrupted, or out of time")

    ctypes.CDLL(None).prctl(
        36, 1, 0, 0, 0
    )  # Nodes outlive `cluster up`; this keeps them among our descendants.
    stops = (signal.SIGALRM, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
    with tempfile.TemporaryDirectory(prefix="trial-") as scratch:
        try:
            for number in stops:
                signal.signal(number, stop)
            signal.alarm(seconds)
            need(Path("jigsaw").is_file(), "run it from the product's root")
            status, seen = 0, case(Rig(Path(scratch)))
        except Wrong as wrong:
            status, seen = 1, wrong
        except Trouble as trouble:
            status, seen = 2, trouble
        except Exception as error:
            traceback.print_exc()
            status, seen = 2, repr(error)
        finally:
            for number in stops:
                signal.signal(number, signal.SIG_IGN)
            while pids := descendants():
                for pid in pids:
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                time.sleep(0.1)
    print(
        ("RIGHT: ", "BUG: ", "SET-UP FAILED: ")[status]
        + " ".join(str(seen).replace(scratch + "/", "").split())
    )
    sys.exit(status)
