"""What the scripts in this folder share: a mission, a local cluster and the exit codes."""

import datetime
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

JIGSAW = os.path.abspath("jigsaw")
CONTROL = "--control" in sys.argv
LAT, LON = 46.95, 7.45


class SetUp(Exception):
    pass


def north(metres):
    return round(LAT + metres / 111_170, 7)


def iso(ms):
    return datetime.datetime.fromtimestamp(ms / 1000, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def box(name, metres_north, half=0.001):
    y = north(metres_north)
    ring = [
        [LON - half, y - half],
        [LON + half, y - half],
        [LON + half, y + half],
        [LON - half, y + half],
        [LON - half, y - half],
    ]
    return {
        "type": "Feature",
        "id": name,
        "properties": {},
        "geometry": {"type": "Polygon", "coordinates": [ring]},
    }


def point(name, metres_north):
    return {
        "type": "Feature",
        "id": name,
        "properties": {},
        "geometry": {"type": "Point", "coordinates": [LON, north(metres_north)]},
    }


class Shift:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="jigsaw-")
        self.port = int(os.environ.get("PORTS", "18000-18999").split("-")[0])
        self.children = []

    def write(self, name, text):
        with open(os.path.join(self.dir, name), "w", encoding="utf-8") as file:
            file.write(text)

    def places(self, name, *features):
        self.write(name, json.dumps({"type": "FeatureCollection", "features": features}))

    def trace(self, lines):
        self.write(
            "trace.jsonl",
            "".join(json.dumps(line) + "\n" for line in sorted(lines, key=lambda line: line["t"])),
        )

    def run(self, *args, env=None, timeout=180):
        return subprocess.run(
            [JIGSAW, *map(str, args)],
            cwd=self.dir,
            capture_output=True,
            text=True,
            timeout=timeout,
            env=env,
        )

    def must(self, *args, **options):
        done = self.run(*args, **options)
        if done.returncode:
            raise SetUp(f"{args[:2]} exited {done.returncode}: {done.stderr.strip()[-400:]}")
        return done.stdout

    def records(self, *args):
        return [
            json.loads(line) for line in self.must(*args, "--cluster", "c", "--json").splitlines()
        ]

    def up(self):
        self.must("cluster", "up", "c", "--mission", "mission.yaml", "--base-port", self.port)

    def play(self):
        self.must("swarm", "trace.jsonl", "--cluster", "c")

    def order(self, *args):
        return self.must(*args, "--cluster", "c", "--reason", "test")

    def until(self, what, probe, seconds=60):
        deadline = time.time() + seconds
        while time.time() < deadline:
            found = probe()
            if found:
                return found
            time.sleep(1)
        raise SetUp("never saw " + what)

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        if os.path.isdir(os.path.join(self.dir, "c")):
            self.run("cluster", "down", "c")
        shutil.rmtree(self.dir, ignore_errors=True)


def main(case):
    """`case` returns (whether the bug showed, what was seen)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    shift = Shift()
    try:
        bug, seen = case(shift)
        code = 1 if bug else 0
    except Exception as failure:
        code, seen = 2, f"set-up failed: {failure!r}"
    finally:
        shift.close()
    print(" ".join(seen.split()))
    sys.exit(code)
