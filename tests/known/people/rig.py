"""Shared by the scripts beside it: a cluster on this machine, with or without regions, relays between its regions that can be cut,
agents that speak docs/robot/wire-protocol.md, named tokens and a pager.

Run the scripts with the product's root as the current directory, and PORTS set, such as PORTS=7000-7499.
"""

import asyncio
import base64
import hashlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from datetime import UTC, datetime, timezone
from http.client import HTTPException, HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import groupby, permutations
from pathlib import Path
from urllib.parse import urlencode

CONTROL = "--control" in sys.argv
JIGSAW = str(Path("jigsaw").resolve())
ENVIRONMENT = os.environ | {"JIGSAW_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1"}
TYPES = {"position": 0, "collect": 1, "emit": 2, "blind": 3, "off": 4}
COLUMNS = [
    "agent",
    "squad",
    "region",
    "lat",
    "lon",
    "max_speed",
    "kinds",
    "sensor_range",
    "max_emit",
    "area",
    "range",
    "tags",
    "state",
    "key",
]


class SetupFailed(Exception):
    pass


def now():
    return time.time_ns() // 1_000_000


def ms(text):
    return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


def iso(t):
    return datetime.fromtimestamp(t / 1000, UTC).isoformat(timespec="milliseconds")[:-6] + "Z"


def at(east, north=0):
    """(lat, lon), so many metres from a point in Yorkshire."""
    return round(54 + north / 111305, 7), round(-1.5 + east / 65576, 7)


def point(east, north=0):
    return {"type": "Point", "coordinates": at(east, north)[::-1]}


def square(east, north=0, half=50):
    corners = (-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)
    return {
        "type": "Polygon",
        "coordinates": [[at(east + x * half, north + y * half)[::-1] for x, y in corners]],
    }


def poll(holds, seconds):
    """What `holds` gave as soon as that was true, or at last."""
    end = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < end:
        time.sleep(0.25)
    return result


def wait(holds, what, seconds=30):
    if result := poll(holds, seconds):
        return result
    raise SetupFailed(f"waited {seconds} s for {what}")


def sleep_until(t):
    time.sleep(max(0, (t - now()) / 1000))


# Ed25519, RFC 8032.
_P = 2**255 - 19
_L = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_GX = 15112221349535400772501151409588531511454012693041857206046113283949847762202
_GY = 4 * pow(5, -1, _P) % _P


def _add(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % _P, (p[1] + p[0]) * (q[1] + q[0]) % _P
    c, d = 2 * p[3] * q[3] * _D % _P, 2 * p[2] * q[2] % _P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _P, g * h % _P, f * g % _P, e * h % _P


def _table():
    rows, base = [], (_GX, _GY, 1, _GX * _GY % _P)
    for _ in range(32):
        row = [(0, 1, 1, 0)]
        for _ in range(256):
            row.append(_add(row[-1], base))
        base = row.pop()
        rows.append(row)
    return rows


_TABLE = _table()


def _times_base(n):
    p = (0, 1, 1, 0)
    for row, digit in zip(_TABLE, n.to_bytes(32, "little")):
        p = _add(p, row[digit])
    z = pow(p[2], -1, _P)
    return (p[1] * z % _P | (p[0] * z % _P & 1) << 255).to_bytes(32, "little")


class Key:
    def __init__(self, phrase):
        h = hashlib.sha512(hashlib.sha256(phrase.encode()).digest()).digest()
        self._a = int.from_bytes(h[:32], "little") & (2**254 - 8) | 2**254
        self._prefix = h[32:]
        self._public = _times_base(self._a)
        self.public = base64.b64encode(self._public).decode()

    def sign(self, message):
        r = int.from_bytes(hashlib.sha512(self._prefix + message).digest(), "little") % _L
        big_r = _times_base(r)
        k = int.from_bytes(hashlib.sha512(big_r + self._public + message).digest(), "little")
        return big_r + ((r + k * self._a) % _L).to_bytes(32, "little")


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def blob(data):
    return varint(len(data)) + data


def text(s):
    return blob(s.encode())


def encode(events):
    out, before = [], (0, 0, 0)
    for e in events:
        here = e["t"], round(e.get("lat", 0) * 1e7), round(e.get("lon", 0) * 1e7)
        value = e.get("amount") or e.get("until") or 0
        label = (
            e.get("kind") or " ".join(e.get("concerns", [])) if e["type"] in TYPES else e["type"]
        )
        texts = (
            label,
            e.get("site", ""),
            json.dumps(e["fields"], separators=",:") if "fields" in e else "",
        )
        out.append(bytes([TYPES.get(e["type"], 5) + 8 * bool(value) + 16 * any(texts)]))
        for change in (a - b for a, b in zip(here, before)):
            out.append(varint(2 * change if change >= 0 else -2 * change - 1))
        out.append(
            (varint(value) if value else b"") + (b"".join(map(text, texts)) if any(texts) else b"")
        )
        before = here
    return b"".join(out)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def varint(self):
        n = shift = 0
        while True:
            byte = self.data[self.at]
            self.at += 1
            n |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return n

    def ranges(self):
        numbers, last = [], 0
        for _ in range(self.varint()):
            first = last + self.varint()
            last = first + self.varint()
            numbers += range(first, last + 1)
        return numbers


class Agent:
    """Keeps a log, and delivers it. While `live`, it also records a fix twice a second and marks each window."""

    def __init__(self, rig, name, key=None, first_window=None):
        row = rig.roster[name]
        self.rig, self.name, self.where, self.home = (
            rig,
            name,
            (row["lat"], row["lon"]),
            row["region"],
        )
        self.goal, self.speed = None, row["max_speed"] * 0.9
        self.key = Key(key or name)
        self.log, self.unsent, self.markers, self.frames = [], [], {}, {}
        self.acked, self.acked_windows, self.rejects = set(), set(), []
        self.digest, self.hashed = bytes(32), 0
        self.next_window = rig.starts // rig.window if first_window is None else first_window
        self.live = self.jammed = False
        self.fixes = True
        self.node = 0
        self._link = None
        self._identity = text(rig.name) + text(name)
        self.lock = threading.RLock()
        rig.agents.append(self)

    def record(self, type="position", t=None, where="here", **fields):
        """Returns the event's number."""
        with self.lock:
            where = self.where if where == "here" else where
            self.where = where or self.where
            event = {"t": now() if t is None else t, "type": type, **fields}
            if where:
                event["lat"], event["lon"] = where
            self.log.append(event)
            self.unsent.append(len(self.log))
            return len(self.log)

    def late(self, t, type, where="here", **fields):
        """Records an earlier event as a late record."""
        lat, lon = self.where if where == "here" else where
        return self.record(
            "late", fields={"record": {"t": t, "type": type, "lat": lat, "lon": lon, **fields}}
        )

    def fly(self, goal):
        """Goes there within its top speed, and returns on arrival."""
        self.goal = goal
        wait(lambda: self.where == goal, f"{self.name} to arrive", 120)

    def _step(self, t):
        if self.goal and self.log:
            north, east = (
                (self.goal[0] - self.where[0]) * 111305,
                (self.goal[1] - self.where[1]) * 65576,
            )
            part = (
                self.speed
                * (t - self.log[-1]["t"])
                / 1000
                / max(0.001, (north**2 + east**2) ** 0.5)
            )
            moved = tuple(round(a + (b - a) * part, 7) for a, b in zip(self.where, self.goal))
            self.where = self.goal if part >= 1 else moved

    def mark(self, through):
        """Signs every window that ends by then."""
        with self.lock:
            while (end := (self.next_window + 1) * self.rig.window) <= through:
                first = self.hashed
                while self.hashed < len(self.log) and self.log[self.hashed]["t"] < end:
                    self.hashed += 1
                for _, events in groupby(
                    self.log[first : self.hashed], lambda e: e["t"] // self.rig.window
                ):
                    self.digest = hashlib.sha256(self.digest + encode(events)).digest()
                self.markers[self.next_window] = (
                    varint(self.next_window) + varint(self.hashed) + self.digest + b"\1"
                )
                self.next_window += 1

    def deliver(self, seqs=None, windows=None):
        """Sends what is not acknowledged, or only those numbers and windows, and waits for the acknowledgements."""
        with self.lock:
            for attempt in range(60):
                try:
                    return self._deliver(seqs, windows)
                except (OSError, IndexError) as e:
                    cause = e
                    self.hang_up()
                    self.node = (self.node + 1) % 3
                    time.sleep(0.3)
            raise SetupFailed(f"{self.name} could not deliver: {cause!r}")

    def _deliver(self, seqs, windows):
        seqs = [s for s in (self.unsent if seqs is None else seqs) if s not in self.acked]
        windows = [w for w in (self.markers if windows is None else windows) if w in self.markers]
        while seqs or windows:
            if not self._link:
                self._connect()
            some, seqs = seqs[:400], seqs[400:]
            marks, windows = ([], windows) if seqs else (windows[:100], windows[100:])
            run = []
            for seq in some + [None]:
                if run and seq != run[-1] + 1:
                    if (ends := (run[0], run[-1])) not in self.frames:
                        self.frames[ends] = encode(self.log[run[0] - 1 : run[-1]])
                    self._send(b"\6" + varint(run[0]) + varint(len(run)) + self.frames[ends])
                    run = []
                run.append(seq)
            if marks:
                statement = text("jigsaw marker 1") + self._identity
                signed = (
                    self.markers[w] + self.key.sign(statement + self.markers[w]) for w in marks
                )
                self._send(b"\x0c" + varint(len(marks)) + b"".join(signed))
            some, marks = set(some), set(marks)
            while some or marks:
                frame = self._receive()
                if frame[0] in (0x13, 0x14):
                    body = Reader(frame[1 + (frame[0] == 0x14) :])
                    events, marked = body.ranges(), body.ranges()
                    some -= set(events)
                    marks -= set(marked)
                    if frame[0] == 0x14:
                        self.rejects.append((frame[1], events, marked))
                    if frame[0] == 0x13 or frame[1] != 0:
                        self.acked.update(events)
                        self.acked_windows.update(marked)
                        for w in marked:
                            self.markers.pop(w, None)
        self.unsent = [s for s in self.unsent if s not in self.acked]

    def _connect(self):
        tls = ssl.create_default_context(cafile=self.rig.cluster / "ca.pem")
        tls.check_hostname = False
        raw = socket.create_connection(
            ("127.0.0.1", self.rig.ports[self.rig.nodes[self.home][self.node]]), timeout=5
        )
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._link = tls.wrap_socket(raw)
        self._input = self._link.makefile("rb")
        signature = self.key.sign(
            text("jigsaw hello 1") + self._identity + blob(self._receive()[1:])
        )
        self._send(b"\1\5" + self._identity + varint(now()) + signature)
        while self._receive()[0] != 0x11:
            pass

    def hang_up(self):
        if self._link:
            self._input.close()
            self._link.close()
        self._link = None

    def _send(self, frame):
        self._link.sendall(blob(frame))

    def _receive(self):
        length = shift = 0
        while byte := self._input.read(1):
            length |= (byte[0] & 127) << shift
            shift += 7
            if byte[0] < 128:
                frame = self._input.read(length)
                if frame[0] == 0x12:
                    raise ConnectionError(f"refused: {frame[1:]!r}")
                return frame
        raise ConnectionError("the link was closed")

    def go_live(self, since=None):
        """Fills the time since the mission's start with fixes, and then goes on by the clock."""
        if self.fixes:
            for t in range(self.rig.starts if since is None else since, now(), 500):
                self.record(t=t)
        self.live = True
        threading.Thread(target=self._run, daemon=True).start()
        return self

    def _run(self):
        while self.live and not self.rig.closing:
            try:
                with self.lock:
                    if self.live:
                        t = now()
                        if self.fixes:
                            self._step(t)
                            self.record(t=t)
                        self.mark(t)
                        if not self.jammed:
                            self.deliver()
            except SetupFailed:
                pass
            time.sleep(0.5 - time.time() % 0.5 + 0.02)

    def stop(self):
        with self.lock:
            self.live = False


class Relays:
    """Carries all traffic between regions. A way that is cut holds its bytes, as a dead link does."""

    def __init__(self):
        self.cuts, self.delay = set(), 0.005
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add(self, way, port, target):
        async def connect(from_caller, to_caller):
            with suppress(OSError):
                await self._whole(way)
                await self._whole(way[::-1])
                from_callee, to_callee = await asyncio.open_connection("127.0.0.1", target)
                await asyncio.gather(
                    self._carry(way, from_caller, to_callee),
                    self._carry(way[::-1], from_callee, to_caller),
                )
            to_caller.close()

        asyncio.run_coroutine_threadsafe(
            asyncio.start_server(connect, "127.0.0.1", port), self.loop
        ).result()

    async def _whole(self, way):
        while way in self.cuts:
            await asyncio.sleep(0.05)

    async def _carry(self, way, source, sink):
        with suppress(OSError):
            while data := await source.read(1 << 16):
                await asyncio.sleep(self.delay)
                await self._whole(way)
                sink.write(data)
                await sink.drain()
        await self._whole(way)
        sink.close()


class Feed:
    """Follows /v1/feed at one node, and keeps its records and the latest cursor."""

    def __init__(self, rig, side, cursor=None, node=0, **query):
        self.records, self.beats, self.stopped = [], [], False
        self.cursor = cursor or rig.document(side, "cursor", **query)["cursor"]
        self._args = rig, side, node, query
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _run(self):
        rig, side, node, query = self._args
        while not self.stopped and not rig.closing:
            link = rig.link(side, node)
            with suppress(OSError, HTTPException, ValueError):
                link.request(
                    "GET",
                    "/v1/feed?" + urlencode({**query, "cursor": self.cursor}),
                    headers=rig.bearer("read"),
                )
                for line in link.getresponse():
                    if self.stopped:
                        break
                    if "heartbeat" in (record := json.loads(line.strip() or "{}")):
                        self.beats.append(record["heartbeat"])
                        self.cursor = record["heartbeat"]["cursor"]
                    elif "rule" in record:
                        self.records.append(record | {"shown": now()})
                        self.cursor = record["cursor"]
            link.close()
            node = (node + 1) % 3
            time.sleep(0.2)

    def stop(self):
        self.stopped = True
        self._thread.join(15)
        return self.cursor

    def about(self, rule, place, t):
        return [
            v
            for v in self.records
            if (v["rule"], v["place"]) == (rule, place) and ms(v["from"]) <= t < ms(v["to"])
        ]


class Rig:
    name = "trial"

    def __init__(self, regions=("north", "south"), window=2000, age=0, plain=False):
        self.plain = plain
        self.folder = Path(tempfile.mkdtemp(prefix="jigsaw-"))
        self.cluster = self.folder / "cluster"
        self.window = window
        self.starts = (now() - age) // window * window
        self.nodes = {
            region: [f"n{3 * i * (not plain) + j}" for j in (1, 2, 3)]
            for i, region in enumerate(regions)
        }
        self.agents, self.closing, self.processes, self.pages = [], False, {}, []
        self.top, self.roster, self.rules, self.areas = {}, {}, {}, {}
        self._written = 0

    def row(self, name, region, where, range=300, max_speed=20, **more):
        row = {
            "agent": name,
            "squad": name + "-squad",
            "region": region,
            "lat": where[0],
            "lon": where[1],
            "range": range,
        }
        row |= {"max_speed": max_speed, "sensor_range": 100, "key": Key(name).public, **more}
        self.roster[name] = {column: row.get(column, "") for column in COLUMNS}

    def rule(self, name, type, places, **terms):
        """`places` gives for each name its region and its shape, and perhaps more properties."""
        self.rules[name] = {"type": type, "places": places, **terms}

    def write(self):
        self._written += 1
        folder = self.folder / f"files-{self._written}"
        folder.mkdir()

        def features(name, places):
            listed = [
                {
                    "type": "Feature",
                    "id": k,
                    "properties": ({"region": region} if region else {}) | dict(*more),
                    "geometry": shape,
                }
                for k, (region, shape, *more) in places.items()
            ]
            (folder / f"{name}.geojson").write_text(
                json.dumps({"type": "FeatureCollection", "features": listed})
            )
            return f"{name}.geojson"

        rows = [COLUMNS] + [row.values() for row in self.roster.values()]
        (folder / "roster.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
        top = {
            "name": self.name,
            "starts": iso(self.starts),
            "window": f"{self.window // 1000}s",
            "roster": "roster.csv",
        }
        if self.areas:
            top["areas"] = features("areas", self.areas)
        rules = [
            {"name": k, **v, "places": features(k, v["places"])} for k, v in self.rules.items()
        ]
        lines = [f"{k}: {json.dumps(v)}\n" for k, v in {**top, **self.top, "rules": rules}.items()]
        (folder / "mission.yaml").write_text("".join(lines))
        return folder / "mission.yaml"

    def run(self, *words, ok=(0,)):
        done = subprocess.run(
            [JIGSAW, *map(str, words)], capture_output=True, text=True, timeout=150, env=ENVIRONMENT
        )
        if ok and done.returncode not in ok:
            raise SetupFailed(
                f"{' '.join(map(str, words[:2]))} exited {done.returncode}: {done.stderr[-600:]}"
            )
        return done

    def up(self):
        """Starts the nodes. Those of different regions reach each other only through the relays."""
        self.homes = {node: region for region, nodes in self.nodes.items() for node in nodes}
        ways = [(a, b) for a, b in permutations(self.homes, 2) if self.homes[a] != self.homes[b]]
        low, high = map(int, os.environ.get("PORTS", "7000-7499").split("-"))
        count = 3 * len(self.homes) + len(ways) + 1
        base = next(
            (p for p in range(low, high - count + 2, 100) if all(map(_free, range(p, p + count)))),
            None,
        )
        if base is None:
            raise SetupFailed("no free ports")
        self.ports, self.pager_port = (
            {node: base + 3 * i for i, node in enumerate(self.homes)},
            base + count - 1,
        )
        hosts = [f"--region={region}=127.0.0.1,127.0.0.1,127.0.0.1" for region in self.nodes]
        hosts = ["--hosts=127.0.0.1,127.0.0.1,127.0.0.1"] if self.plain else hosts
        self.run(
            "cluster", "init", self.cluster, "--mission", self.write(), "--base-port", base, *hosts
        )
        self.relays = Relays()
        for port, (caller, callee) in enumerate(ways, base + 3 * len(self.homes)):
            self.relays.add((caller, callee), port, self.ports[callee] + 1)
            with (self.cluster / "nodes" / caller / "node.properties").open("a") as settings:
                settings.write(f"dial.{callee}=127.0.0.1:{port}\n")
        self.start(*self.homes)
        self.await_ready(*self.homes)

    def start(self, *nodes):
        for node in nodes:
            with (self.cluster / "nodes" / node / "log").open("a") as log:
                words = JIGSAW, "node", self.cluster / "nodes" / node
                self.processes[node] = subprocess.Popen(
                    words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENVIRONMENT
                )

    def kill(self, *nodes):
        for node in nodes:
            if process := self.processes.pop(node, None):
                process.kill()
                process.wait()
                continue
            # `cluster add-region` has started it.
            with suppress(OSError, ValueError):
                pid = int((self.cluster / "nodes" / node / "pid").read_text())
                if str(self.folder) in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, signal.SIGKILL)

    def add_region(self, region):
        """Gives a region of a cluster without regions three nodes."""
        base = self.pager_port + 1
        self.order(
            "cluster", "add-region", f"{region}=127.0.0.1,127.0.0.1,127.0.0.1", "--base-port", base
        )
        self.nodes[region] = ["n4", "n5", "n6"]
        self.ports |= {node: base + 3 * i for i, node in enumerate(self.nodes[region])}
        self.homes |= dict.fromkeys(self.nodes[region], region)

    def await_ready(self, *nodes):
        for node in nodes:
            side = self.homes[node]
            wait(
                lambda: self.ask(side, "ready", node=self.nodes[side].index(node))[0] == 200,
                f"{node} to be ready",
                150,
            )

    def fleet(self):
        """Every agent of the roster, live, by name."""
        return {name: Agent(self, name).go_live() for name in self.roster}

    def cut(self, region, *others):
        """Takes a region, or one node, off the links to those regions, or to all others."""
        for node in self.nodes.get(region, [region]):
            for other in self.homes:
                if self.homes[other] in (others or self.nodes):
                    self.relays.cuts |= {(node, other), (other, node)}
        self.say(f"{region} is cut off" + "".join(f" from {other}" for other in others))

    def heal(self):
        self.relays.cuts = set()
        self.say("the links are back")

    def pager(self):
        """Starts a receiver, and returns its address. What it gets is in `pages`, with the path as `route`. `refuse` may give another status."""
        rig = self

        class Pager(BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                status = rig.refuse(self.path[1:], body) or 204
                for page in body if isinstance(body, list) else [body]:
                    if status == 204 and page.get("kind") != "heartbeat":
                        rig.pages.append(page | {"route": self.path[1:], "shown": now()})
                        if "kind" in page:
                            rig.say(
                                f"  -> {self.path[1:]}:",
                                page["kind"],
                                page["id"],
                                page["state"],
                                "|",
                                page["summary"][:150],
                            )
                self.send_response_only(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", self.pager_port), Pager).serve_forever,
            daemon=True,
        ).start()
        return f"http://127.0.0.1:{self.pager_port}"

    def refuse(self, route, body):
        return None

    def give(self, side, action, token=None, ok=(200,), node=0, **fields):
        """An order over HTTP. Returns the status and the answer."""
        for _ in range(20):
            status, said = self.ask(
                side,
                "admin/" + action,
                {"who": "tester", "reason": "a trial", **fields},
                node,
                token,
            )
            if status != 503:
                break
            time.sleep(0.5)
        self.say(
            action,
            {k: v for k, v in fields.items() if k != "sha256"},
            "->",
            status,
            said.strip()[:240],
        )
        if ok and status not in ok:
            raise SetupFailed(f"{action} gave {status}: {said[-300:]}")
        return status, said

    def person(self, name, role, *regions):
        """Makes a named token, waits until every node takes it, and returns it. It is also in the file NAME.token."""
        done = self.run(
            "access",
            "add",
            name,
            "--role",
            role,
            *(f"--region={r}" for r in regions),
            "--cluster",
            self.cluster,
            "--reason",
            "a trial",
            "--json",
        )
        token = json.loads(done.stdout)["token"]
        (self.folder / f"{name}.token").write_text(token + "\n")
        for side in self.nodes:
            for node in range(3):
                wait(
                    lambda: self.ask(side, "access", node=node, token=token)[0] == 200,
                    f"{name}'s token to work",
                )
        return token

    def incidents(self, side, **query):
        return self.document(side, "incidents", **query)["incidents"]

    def await_calm(self, side, seconds=60, **query):
        wait(
            lambda: self.document(side, "overview", **query)["all_clear"],
            "all to be clear",
            seconds,
        )

    def say(self, *words):
        print("%+6.1f s" % ((now() - self.starts) / 1000), *words, flush=True)

    def command(self, *words, ok=None):
        """Runs a command on the cluster, and shows what it printed."""
        done = self.run(*words, "--cluster", self.cluster, ok=ok)
        self.say(
            "$ jigsaw",
            *(w.name if isinstance(w, Path) else w for w in words),
            f"(exit {done.returncode})",
        )
        print(
            "".join(
                f"           {line[:260]}\n"
                for line in (done.stdout or done.stderr).splitlines()[:40]
            ),
            end="",
            flush=True,
        )
        return done

    def order(self, *words, ok=(0,)):
        return self.command(*words, "--reason", "a trial", ok=ok)

    def apply(self, *words, ok=(0,)):
        """Applies the present roster and rules. Returns the time from which that holds, or None if it was refused."""
        done = self.order("mission", "apply", self.write(), "--overwrite", *words, ok=ok)
        return None if done.returncode else self.time_in(done)

    @staticmethod
    def time_in(done):
        return ms(done.stdout.split(" from ")[1].split()[0].rstrip(",.:;"))

    def link(self, side, node=0, timeout=15):
        tls = ssl.create_default_context(cafile=self.cluster / "ca.pem")
        return HTTPSConnection(
            "127.0.0.1", self.ports[self.nodes[side][node]] + 2, timeout=timeout, context=tls
        )

    def bearer(self, role):
        return {
            "Authorization": "Bearer "
            + (self.cluster / "secrets" / f"{role}.token").read_text().strip()
        }

    def ask(self, side, route, body=None, node=0, token=None, **query):
        """One request to one of that region's nodes. Returns the status, which is 0 for no answer, and the text."""
        link = self.link(side, node, 60 if body else 15)
        query = urlencode({k.rstrip("_"): v for k, v in query.items() if v is not None})
        try:
            target = f"/v1/{route}?{query}" if query else f"/v1/{route}"
            headers = (
                {"Authorization": "Bearer " + token}
                if token
                else self.bearer("admin" if body else "read")
            )
            link.request("POST" if body else "GET", target, body and json.dumps(body), headers)
            answer = link.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, HTTPException) as e:
            return 0, repr(e)
        finally:
            link.close()

    def _answer(self, side, route, query):
        for attempt in range(30):
            status, said = self.ask(side, route, node=attempt % 3, **query)
            if status == 200 and '{"error":' not in said:
                return said
            if status not in (0, 200, 503):
                break
            time.sleep(0.5)
        raise SetupFailed(f"{route} at {side} gave {status}: {said[-300:]}")

    def document(self, side, route, **query):
        return json.loads(self._answer(side, route, query))

    def verdicts(self, side, rule=None, place=None, **query):
        lines = [
            json.loads(line)
            for line in self._answer(
                side, "verdicts", {"rule": rule, "place": place, **query}
            ).splitlines()
            if line.strip()
        ]
        if "end" not in lines[-1]:
            raise SetupFailed(f"the verdicts at {side} were cut short")
        return [line for line in lines if "end" not in line and "heartbeat" not in line]

    def verdict(self, side, rule, place, t, **query):
        """The record of the window that holds that time, as that side's nodes give it, or {}."""
        found = self.verdicts(side, rule, place, from_=t, to=t + 1, **query)
        return found[0] if found else {}

    def await_clear(self, side, rule, place, seconds=90):
        """Returns once a window that has only just ended is Clear there."""
        wait(
            lambda: (
                self.verdict(side, rule, place, now() - self.window - 1500).get("answer") == "clear"
            ),
            f"a Clear at {place}",
            seconds,
        )

    def show(self, records):
        for v in records:
            print("          ", self.brief(v), flush=True)

    def brief(self, v):
        if not v:
            return "no record"
        span = "%+d..%+d s" % (
            (ms(v["from"]) - self.starts) / 1000,
            (ms(v["to"]) - self.starts) / 1000,
        )
        words = [
            v.get("rule"),
            v.get("place") or v.get("agent") or v.get("mission"),
            span,
            v["answer"],
            v.get("evidence"),
        ]
        words += ["contradicted"] * bool(v.get("contradicted")) + [v.get("broke"), v.get("awaits")]
        words += [f"at_risk={v['at_risk']}"] if "at_risk" in v else []
        words += [f"{e['agent']}#{e['first']}-{e['last']}" for e in v.get("events", [])[:8]]
        words += [f"({m['agent']}: {m.get('cause')})" for m in v.get("missing", [])[:8]]
        words += [f"contradicts {c['rule']} at {c['place']}" for c in v.get("contradicts", [])[:3]]
        return " ".join(str(w) for w in words if w)

    def close(self):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        self.closing = True
        self.kill(*self.processes, *(path.name for path in self.cluster.glob("nodes/*")))
        time.sleep(0.3)
        if keep := os.environ.get("KEEP_LOGS"):
            for log in self.cluster.glob("nodes/*/log"):
                shutil.copy(log, Path(keep) / f"{log.parent.name}.log")
        shutil.rmtree(self.folder, ignore_errors=True)


def _free(port):
    with socket.socket() as s:
        s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            s.bind(("127.0.0.1", port))
            return True
        except OSError:
            return False


def main(trial, **options):
    """`trial(rig)` returns whether the bug showed, and what was seen."""
    signal.signal(
        signal.SIGTERM, lambda *_: (signal.signal(signal.SIGTERM, signal.SIG_IGN), sys.exit(2))
    )
    rig = Rig(**options)
    try:
        shown, seen = trial(rig)
        code, last = int(bool(shown)), ("BUG: " if shown else "OK: ") + seen
    except Exception as e:
        if not isinstance(e, SetupFailed):
            traceback.print_exc()
        code, last = 2, f"SET-UP FAILED: {e}"
    finally:
        rig.close()
    print(last, flush=True)
    os._exit(code)
