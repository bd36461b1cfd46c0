"""Shared by the scripts beside it: a local cluster of three nodes, and agents that speak docs/robot/wire-protocol.md.

Run the scripts with the product's root as the current directory, and PORTS set, such as PORTS=17000-17099.
"""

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
from datetime import UTC, datetime, timezone
from http.client import HTTPException, HTTPSConnection
from itertools import groupby
from pathlib import Path

CONTROL = "--control" in sys.argv
JIGSAW = str(Path("jigsaw").resolve())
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
    "max_height",
    "key",
]
OWN_FIELDS = {"t", "type", "lat", "lon"}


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


def wait(holds, what, seconds=30):
    end = time.monotonic() + seconds
    while not (result := holds()):
        if time.monotonic() > end:
            raise SetupFailed(f"waited {seconds} s for {what}")
        time.sleep(0.25)
    return result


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
        rest = {k: v for k, v in e.items() if k not in OWN_FIELDS}
        if e["type"] in TYPES:
            value = rest.pop("amount", 0) or rest.pop("until", 0)
            label, site = (
                rest.pop("kind", "") or " ".join(sorted(rest.pop("concerns", []))),
                rest.pop("site", ""),
            )
        else:
            value, label, site = 0, e["type"], ""
        texts = label, site, json.dumps(rest, separators=(",", ":")) if rest else ""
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

    def __init__(self, rig, name, where=None, key=None, first_window=None):
        self.rig, self.name, self.where = rig, name, where
        self.key = Key(key or name)
        self.log, self.unsent, self.markers, self.frames = [], [], {}, {}
        self.acked, self.acked_windows, self.rejects = set(), set(), []
        self.digest, self.hashed = bytes(32), 0
        self.next_window = rig.starts // rig.window if first_window is None else first_window
        self.live = self.jammed = False
        self.fixes = True
        self.fields = {}  # Every event has these, such as its height.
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
            event = {"t": now() if t is None else t, "type": type, **self.fields, **fields}
            if where:
                event["lat"], event["lon"] = where
            self.log.append(event)
            self.unsent.append(len(self.log))
            return len(self.log)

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
                    self.node = (self.node + 1) % len(self.rig.nodes)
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
        raw = socket.create_connection(("127.0.0.1", self.rig.port + 3 * self.node), timeout=5)
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._link = tls.wrap_socket(raw)
        self._input = self._link.makefile("rb")
        signature = self.key.sign(
            text("jigsaw hello 1") + self._identity + blob(self._receive()[1:])
        )
        self._send(b"\1\5" + self._identity + varint(now()) + signature)
        while (frame := self._receive())[0] != 0x11:
            pass
        body = Reader(frame[2:])
        self.credit = [body.varint() for _ in range(3)][1:]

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


class Rig:
    name = "trial"

    def __init__(self, window=2000, age=0):
        self.folder = Path(tempfile.mkdtemp(prefix="jigsaw-"))
        self.cluster = self.folder / "cluster"
        self.window = window
        self.starts = (now() - age) // window * window
        self.agents, self.closing, self.nodes = [], False, ["n1", "n2", "n3"]
        self.top, self.roster, self.rules, self.areas, self.permits = {}, {}, {}, {}, []
        self._written = 0

    def row(self, name, where, **columns):
        lat, lon = where or ("", "")
        usual = dict(
            agent=name, squad="s1", region="r1", lat=lat, lon=lon, max_speed=10, sensor_range=100
        )
        self.roster[name] = {
            **dict.fromkeys(COLUMNS, ""),
            **usual,
            "key": Key(name).public,
            **columns,
        }

    def rule(self, name, type, places, **terms):
        self.rules[name] = {"type": type, "places": places, **terms}

    def write(self):
        self._written += 1
        folder = self.folder / f"files-{self._written}"
        folder.mkdir()

        def features(name, places):
            pairs = {
                k: v if isinstance(v, tuple) else (v, {}) for k, v in places.items()
            }  # Outline and properties.
            listed = [
                {"type": "Feature", "id": k, "properties": p, "geometry": g}
                for k, (g, p) in pairs.items()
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
        if self.permits:
            rows = ["permit,rule,place,agents,from,to"] + [
                ",".join((*p[:4], iso(p[4]), iso(p[5]))) for p in self.permits
            ]
            (folder / "permits.csv").write_text("".join(row + "\n" for row in rows))
            top["permits"] = "permits.csv"
        rules = [
            {"name": k, **v, "places": features(k, v["places"])} for k, v in self.rules.items()
        ]
        lines = [f"{k}: {json.dumps(v)}\n" for k, v in {**top, **self.top, "rules": rules}.items()]
        (folder / "mission.yaml").write_text("".join(lines))
        return folder / "mission.yaml"

    def run(self, *words, ok=(0,)):
        done = subprocess.run(
            [JIGSAW, *map(str, words)], capture_output=True, text=True, timeout=150
        )
        if ok and done.returncode not in ok:
            raise SetupFailed(
                f"{' '.join(map(str, words[:2]))} exited {done.returncode}: {done.stderr[-600:]}"
            )
        return done

    def check(self, events=None):
        """Runs `check` on the agents' logs. Returns its exit code and records."""
        events = events or [{"agent": a.name, **e} for a in self.agents for e in a.log]
        trace = self.folder / "trace.jsonl"
        trace.write_text(
            "".join(json.dumps(e) + "\n" for e in sorted(events, key=lambda e: e["t"]))
        )
        done = self.run("check", self.write(), trace, "--json", ok=(0, 1, 3))
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    def backtest(self, mission, start, end):
        words = (
            "mission",
            "backtest",
            mission,
            "--from",
            start,
            "--to",
            end,
            "--json",
            "--cluster",
            self.cluster,
        )
        done = self.run(*words, ok=(0, 1, 3))
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    def export(self):
        self._written += 1
        folder = self.folder / f"files-{self._written}"
        self.run("mission", "export", folder, "--cluster", self.cluster)
        return folder / "mission.yaml"

    def up(self):
        low, high = map(int, os.environ.get("PORTS", "17000-17099").split("-"))
        count = 3 * len(self.nodes)
        self.port = next(
            (p for p in range(low, high - count + 2, 20) if all(map(_free, range(p, p + count)))),
            None,
        )
        if self.port is None:
            raise SetupFailed("no free ports")
        words = (
            "cluster",
            "up",
            self.cluster,
            "--mission",
            self.write(),
            "--base-port",
            self.port,
            "--nodes",
            len(self.nodes),
        )
        if self.run(*words, ok=(0, 4)).returncode:  # A busy machine may need more than its 60 s.
            self.run(*words)

    def order(self, *words, ok=(0,)):
        """Gives an order with the command, and returns what it printed."""
        done = self.run(*words, "--cluster", self.cluster, "--reason", "a trial", ok=ok)
        print("$ jigsaw", *(w for w in words if not isinstance(w, Path)), flush=True)
        print(
            "".join(f"    {line}\n" for line in (done.stdout or done.stderr).splitlines()),
            end="",
            flush=True,
        )
        return done.stdout + done.stderr

    def apply(self, mission=None, *words):
        """Returns the time from which the change applies."""
        said = self.order("mission", "apply", mission or self.write(), *words)
        return ms(said.split(" from ")[1].split()[0])

    def http(self, route, body=None, node=None, when=0):
        token = (
            (self.cluster / "secrets" / ("admin.token" if body else "read.token"))
            .read_text()
            .strip()
        )
        tls = ssl.create_default_context(cafile=self.cluster / "ca.pem")
        for attempt in range(40):
            port = self.port + 2 + 3 * (attempt % len(self.nodes) if node is None else node)
            link = HTTPSConnection("127.0.0.1", port, timeout=10, context=tls)
            try:
                link.connect()
                sleep_until(when)
                link.request(
                    "POST" if body else "GET",
                    "/v1/" + route,
                    body and json.dumps(body),
                    {"Authorization": "Bearer " + token},
                )
                answer = link.getresponse()
                status, said = answer.status, answer.read().decode()
                if (
                    status != 503
                    and '{"error":{"status":503' not in said
                    and '"answer":"unavailable"' not in said
                ):
                    return status, said
            except (OSError, HTTPException) as e:
                said = repr(e)
            finally:
                link.close()
            time.sleep(0.5)
        raise SetupFailed(f"{route}: {said[:300]}")

    def stream(self, route):
        status, said = self.http(route)
        lines = [json.loads(line) for line in said.splitlines() if line.strip()]
        if status != 200 or "end" not in lines[-1]:
            raise SetupFailed(f"{route} gave {status}: {said[-300:]}")
        return [line for line in lines if "end" not in line and "heartbeat" not in line]

    def verdicts(self, rule=None, place=None, **more):
        query = "&".join(
            f"{k}={v}" for k, v in {"rule": rule, "place": place, **more}.items() if v is not None
        )
        return self.stream("verdicts?" + query)

    def verdict(self, rule, place, t, **more):
        """The record of the window that holds that time, or {}."""
        found = self.verdicts(rule, place, **{"from": t, "to": t + 1}, **more)
        return found[0] if found else {}

    def settled(self, rule, place, t, seconds=20):
        sleep_until(t + self.window)
        final = lambda: (v := self.verdict(rule, place, t)) and v["evidence"] != "incomplete" and v
        return wait(final, f"a final verdict of {rule} at {place}", seconds)

    def show(self, records):
        for v in records:
            print("   ", self.brief(v), flush=True)

    def brief(self, v):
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
        words += ["contradicted"] * bool(v.get("contradicted")) + [v.get("broke")]
        words += [f"{e['agent']}#{e['first']}-{e['last']}" for e in v.get("events", [])[:8]]
        words += [f"({m['agent']}: {m.get('cause')})" for m in v.get("missing", [])[:8]]
        words += [f"contradicts {c['rule']} at {c['place']}" for c in v.get("contradicts", [])[:3]]
        return " ".join(str(w) for w in words if w)

    def pid(self, node):
        return int((self.cluster / "nodes" / node / "pid").read_text())

    def close(self):
        self.closing = True
        for pid_file in self.cluster.glob("nodes/*/pid"):
            try:
                pid = int(pid_file.read_text())
                if str(self.cluster) in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, signal.SIGKILL)
            except (OSError, ValueError):
                pass
        time.sleep(0.5)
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
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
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
