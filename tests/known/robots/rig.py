"""Shared by the scripts beside it: a three-node cluster, `jigsaw agent run`, and their answers.

Run a script from the product's root. Ports come from PORTS, such as "6000-7499".
Exit codes: 1 the bug shows, 0 the product is right, 2 set-up failed.
"""

import datetime
import json
import math
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

JIGSAW = os.path.abspath("jigsaw")
CONTROL = "--control" in sys.argv
WINDOW = 2000
LAT, LON = 54.0, -1.5


class SetupError(Exception):
    pass


def now():
    return int(time.time() * 1000)


def until(ms):
    time.sleep(max(0, ms - now()) / 1000)


def at(east=0.0, north=0.0):
    """The position so many metres from the site."""
    return {
        "lat": round(LAT + north / 111_305, 7),
        "lon": round(LON + east / (111_560 * math.cos(math.radians(LAT))), 7),
    }


def rfc(ms):
    return datetime.datetime.fromtimestamp(ms / 1000, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def ms_of(text):
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)


def square(west, east, half=100):
    corners = [(west, -half), (east, -half), (east, half), (west, half), (west, -half)]
    return {"type": "Polygon", "coordinates": [[[at(*c)["lon"], at(*c)["lat"]] for c in corners]]}


def places(name, geometry):
    feature = {"type": "Feature", "id": name, "properties": {}, "geometry": geometry}
    return json.dumps({"type": "FeatureCollection", "features": [feature]})


SITES = (
    "{name: jigsaw, type: collection, places: sites.geojson, kinds: [imagery, radio], within: 30s}"
)
PHOTOS = "{name: jigsaw, type: collection, places: sites.geojson, kinds: [imagery], within: 30s}"
BUDGET = "{name: budget, type: budget, places: zones.geojson, under: 100, within: 30s}"
BAN = "{name: ban, type: occupancy, places: cells.geojson, at_most: 0}"


def free_port(span, skip=0):
    low, high = map(int, os.environ.get("PORTS", "6000-7499").split("-"))
    for base in range(low + skip, high - span + 2, span):
        try:
            for port in range(base, base + span):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return base
        except OSError:
            continue
    raise SetupError("no free ports")


class Talker:
    """Sends JSON lines and reads each reply."""

    def __init__(self, reader, writer):
        self.writer, self.lock, self.replies = writer, threading.Lock(), queue.Queue()
        threading.Thread(target=self._read, args=(reader,), daemon=True).start()

    def _read(self, reader):
        try:
            for line in reader:
                self.replies.put(json.loads(line))
        except (OSError, ValueError):
            pass
        self.replies.put(None)

    def write(self, **line):
        self.writer.write(json.dumps(line).encode() + b"\n")
        self.writer.flush()

    def say(self, **line):
        with self.lock:
            self.write(**line)
            reply = self.replies.get(timeout=40)
        if reply is None:
            raise SetupError("the agent has stopped")
        return reply


class Client(Talker):
    def __init__(self, path):
        self.socket = connect(path)
        super().__init__(self.socket.makefile("rb"), self.socket.makefile("wb"))

    def close(self):
        self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()


def connect(path):
    for _ in range(400):
        link = socket.socket(socket.AF_UNIX)
        try:
            link.connect(str(path))
            return link
        except OSError:
            link.close()
            time.sleep(0.05)
    raise SetupError("the agent's socket never came")


class Agent(Talker):
    def __init__(self, command, log, env):
        self.process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log.open("ab"),
            env={**os.environ, **(env or {})},
            start_new_session=True,
        )
        super().__init__(self.process.stdout, self.process.stdin)

    def signal(self, number):
        if self.process.poll() is None:
            os.killpg(self.process.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process.wait()

    def stop(self):
        self.signal(signal.SIGTERM)
        self.process.wait(30)


class Every:
    """Calls a function at a steady pace until it is stopped."""

    def __init__(self, seconds, function):
        self.done = threading.Event()

        def loop():
            try:
                while not self.done.is_set():
                    function()
                    self.done.wait(seconds)
            except (SetupError, OSError, ValueError, queue.Empty):
                pass

        self.thread = threading.Thread(target=loop, daemon=True)
        self.thread.start()

    def stop(self):
        self.done.set()
        self.thread.join()


class Feed:
    """A numbered feed. `sent` holds its events as they were written."""

    def __init__(self, name, concerns=None, clock=now):
        self.name, self.concerns, self.clock = name, concerns, clock
        self.number, self.sent, self.lock = 0, [], threading.Lock()

    def event(self, to, **fields):
        with self.lock:
            self.number += 1
            line = {"feed": self.name, "feed_seq": self.number, "t": self.clock(), **fields}
            self.sent.append(line)
            return to.say(**line)

    def alive(self, to, type="alive"):
        with self.lock:
            more = {"concerns": self.concerns} if self.concerns else {}
            return to.say(type=type, feed=self.name, feed_seq=self.number, t=self.clock(), **more)


class Rig:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="jig"))
        self.cluster = self.folder / "c"
        self.agents, self.processes = [], []

    def up(
        self,
        rules,
        kinds="imagery radio",
        speed=20,
        sensor=50,
        start=(0, 0),
        lead=16,
        names=("d-1",),
        more="",
    ):
        """The site is at 0, 0; the zone is 200 m square round it; the cell lies 100 to 300 m east."""
        self.starts = (now() // WINDOW * WINDOW) + lead * 1000
        point = {"type": "Point", "coordinates": [LON, LAT]}
        (self.folder / "sites.geojson").write_text(places("site", point))
        (self.folder / "zones.geojson").write_text(places("zone", square(-100, 100)))
        (self.folder / "cells.geojson").write_text(places("cell", square(100, 300)))
        here = at(*start)
        (self.folder / "roster.csv").write_text(
            "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n"
            + "".join(
                f"{name},s,r,{here['lat']},{here['lon']},{speed},{kinds},{sensor}\n"
                for name in names
            )
        )
        (self.folder / "mission.yaml").write_text(
            f"name: trial\nstarts: {rfc(self.starts)}\nwindow: 2s\nroster: roster.csv\n{more}rules:\n"
            + "".join(f"  - {rule}\n" for rule in rules)
        )
        self.port = free_port(20)
        self.run(
            "cluster",
            "up",
            self.cluster,
            "--mission",
            self.folder / "mission.yaml",
            "--base-port",
            self.port,
        )

    def run(self, *words, check=True, timeout=120):
        quick = (
            {"JIGSAW_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"}
            if "--json" in words
            else {}
        )
        done = subprocess.run(
            [JIGSAW, *map(str, words)],
            capture_output=True,
            text=True,
            timeout=timeout,
            env={**os.environ, **quick},
        )
        if check and done.returncode:
            raise SetupError(f"jigsaw {words[0]} exited {done.returncode}: {done.stderr[-400:]}")
        return done

    def ask(self, *words):
        out = self.run(*words, "--cluster", self.cluster, "--json").stdout
        return [json.loads(line) for line in out.splitlines()]

    def agent(self, *options, name="d-1", env=None, cluster=None):
        command = [JIGSAW, "agent", "run", name, "--cluster", cluster or self.cluster, *options]
        return self.start(command, env)

    def start(self, command, env=None):
        self.agents.append(Agent(list(map(str, command)), self.folder / "agent.log", env))
        return self.agents[-1]

    def evidence(self, name="d-1"):
        return self.ask("evidence", "--agent", name)

    def windows(self, rule, start=0, end=2**62):
        """The record of each window that overlaps [start, end), by the window's start."""
        found = {}
        for record in self.ask("verdicts", "--rule", rule):
            for window in range(ms_of(record["from"]), ms_of(record["to"]), WINDOW):
                if window + WINDOW > start and window < end:
                    found[window] = record
        return dict(sorted(found.items()))

    def answers(self, rule, start=0, end=2**62):
        return [
            r["answer"] if r["answer"] != "unknown" else "unknown/" + r["evidence"]
            for r in self.windows(rule, start, end).values()
        ]

    def shows_breach(self, rule, action, start, end):
        """The action is stored, and each window is a Violation or, if it was Clear before the report came, contradicted."""
        records = self.windows(rule, start, end).values()
        return (
            any(event["type"] == action for event in self.evidence())
            and bool(records)
            and all(
                record["answer"] == "violation" or record.get("contradicted") for record in records
            )
        )

    def await_clear(self, rule, seconds=100, recent=5000):
        """Waits until a window of the last few seconds is Clear, which shows that all is well."""
        until(self.starts + WINDOW + 700)
        deadline = time.time() + seconds
        while time.time() < deadline:
            if "clear" in self.answers(rule, now() - recent):
                return
            time.sleep(1)
        raise SetupError("no Clear came before the trial")

    def node_pids(self):
        return [int(pid.read_text()) for pid in sorted(self.cluster.glob("nodes/*/pid"))]

    def down(self):
        self.run("cluster", "down", self.cluster)

    def up_again(self):
        self.run("cluster", "up", self.cluster)

    def faked(self, offset):
        """The environment of a robot whose system clock is wrong by so many seconds."""
        library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
        if library is None:
            raise SetupError("libfaketime is not installed")
        self.set_clock(offset)
        return {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(self.folder / "clock"),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }

    def set_clock(self, offset):
        (self.folder / "clock.new").write_text(f"{offset:+}")
        (self.folder / "clock.new").replace(self.folder / "clock")

    def close(self):
        for agent in self.agents:
            agent.kill()
        for pid in self.node_pids():
            try:
                if str(self.cluster).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.kill(pid, signal.SIGKILL)
            except OSError:
                pass
        time.sleep(0.5)
        shutil.rmtree(self.folder, ignore_errors=True)


def brief(answers):
    """`clear x5, violation x2`"""
    runs = []
    for answer in answers:
        if runs and runs[-1][0] == answer:
            runs[-1][1] += 1
        else:
            runs.append([answer, 1])
    return ", ".join(f"{answer} x{count}" for answer, count in runs)


def others(events):
    """The events that are no plain positions."""
    return [
        {k: v for k, v in e.items() if k not in ("agent", "lat", "lon")}
        for e in events
        if e["type"] != "position"
    ]


def main(trial):
    """`trial(rig)` returns whether the bug showed, and what was seen."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig()
    try:
        shows, seen = trial(rig)
        code, last = int(bool(shows)), ("BUG: " if shows else "ok: ") + seen
    except Exception as error:
        traceback.print_exc()
        log = rig.folder / "agent.log"
        print(log.read_text()[-1500:] if log.exists() else "")
        code, last = 2, f"set-up failed: {error!r}"
    finally:
        rig.close()
    print(last, flush=True)
    os._exit(code)
