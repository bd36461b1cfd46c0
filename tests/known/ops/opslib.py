"""What the scripts beside this file share. Run them from the product's root."""

import contextlib
import json
import os
import random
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
from pathlib import Path

JIGSAW = str(Path("jigsaw").resolve())
CONTROL = "--control" in sys.argv
T0 = time.time()


class SetUp(Exception):
    pass


def say(*words):
    print(f"[{time.time() - T0:5.1f}]", *words, flush=True)


def now_ms():
    return int(time.time() * 1000)


def iso(ms):
    return datetime.fromtimestamp(ms / 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def ms(text):
    return int(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


def until(holds, seconds, what=None, pause=0.3):
    end = time.time() + seconds
    while True:
        value = holds()
        if value:
            return value
        if time.time() > end:
            if what:
                raise SetUp(f"waited {seconds} s for {what}")
            return value
        time.sleep(pause)


def free_ports(count=60):
    low, high = map(int, os.environ.get("PORTS", "4000-5999").split("-"))
    bases = list(range(low, high - count + 2, count))
    random.shuffle(bases)
    for base in bases:
        try:
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            pass
    raise SetUp("no free ports")


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def square(name, lat, lon, half=0.002):
    ring = [(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]
    shape = {
        "type": "Polygon",
        "coordinates": [[[lon + x * half, lat + y * half] for x, y in ring]],
    }
    return {"type": "Feature", "id": name, "properties": {}, "geometry": shape}


def point(name, lat, lon):
    shape = {"type": "Point", "coordinates": [lon, lat]}
    return {"type": "Feature", "id": name, "properties": {}, "geometry": shape}


def write_mission(
    folder, agents, starts=None, window=2, sites=None, zones=None, under=1000, extra=""
):
    """agents: (name, squad, lat, lon). Rules: `jigsaw` at sites and `radio` in zones."""
    folder.mkdir(parents=True, exist_ok=True)
    starts = starts or now_ms() // 10000 * 10000
    (folder / "mission.yaml").write_text(
        f"name: trial\nstarts: {iso(starts)}\nwindow: {window}s\nroster: roster.csv\n{extra}rules:\n"
        "  - {name: jigsaw, type: collection, places: sites.geojson, kinds: [imagery, radio_metadata], within: 10s}\n"
        f"  - {{name: radio, type: budget, places: zones.geojson, under: {under}, within: 4s}}\n"
    )
    (folder / "roster.csv").write_text(
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n"
        + "".join(
            f"{a},{s},north,{lat},{lon},2,imagery radio_metadata,150\n" for a, s, lat, lon in agents
        )
    )
    for name, features in (
        ("sites", sites or [point("site", 54.0, -1.5)]),
        ("zones", zones or [square("town", 54.0, -1.5)]),
    ):
        (folder / f"{name}.geojson").write_text(
            json.dumps({"type": "FeatureCollection", "features": features})
        )
    return starts


class Relay:
    """Forwards one loopback port to another, and can be cut."""

    def __init__(self, port, target):
        self.port, self.target, self.whole, self.links = port, target, True, []
        self.bytes_per_s = 0  # Of each connection; 0 is no limit.
        self.carried = 0
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self):
        self.whole = False
        for link in self.links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
        self.links = []

    def heal(self):
        self.whole = True

    def _accept(self):
        while True:
            caller, _ = self.listener.accept()
            try:
                if not self.whole:
                    raise OSError
                node = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                caller.close()
                continue
            self.links += [caller, node]
            for ends in (caller, node), (node, caller):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                ends[0].setsockopt(
                    socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16
                )  # The relay itself holds little.
                threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source, sink):
        try:
            while (data := source.recv(8192 if self.bytes_per_s else 1 << 18)) and self.whole:
                sink.sendall(data)
                self.carried += len(data)
                if self.bytes_per_s:
                    time.sleep(len(data) / self.bytes_per_s)
        except OSError:
            pass
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Robot:
    """`jigsaw agent run`, fed with a position twice a second."""

    def __init__(self, trial, name, lat, lon, folder=None, spool=None, jigsaw=None, more=()):
        self.name, self.at, self.replies, self.lock = (
            name,
            {"lat": lat, "lon": lon},
            [],
            threading.Lock(),
        )
        self.log = trial.dir / f"{name}.{now_ms()}.log"
        words = [
            "agent",
            "run",
            name,
            "--cluster",
            folder or trial.c,
            "--spool",
            spool or trial.dir / f"spool-{name}",
            *more,
        ]
        self.process = trial.spawn(
            *words,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self.log.open("w"),
            jigsaw=jigsaw,
        )
        self.beating = True
        threading.Thread(target=self._read, daemon=True).start()
        threading.Thread(target=self._beat, daemon=True).start()

    def send(self, **line):
        with self.lock:
            self.process.stdin.write(json.dumps(self.at | line) + "\n")
            self.process.stdin.flush()

    def _read(self):
        for line in self.process.stdout:
            self.replies.append(json.loads(line))

    def _beat(self):
        try:
            self.send(type="position")
            while not self.replies and self.process.poll() is None:
                time.sleep(0.1)
            while self.process.poll() is None:
                if self.beating:
                    self.send(type="position")
                time.sleep(0.5)
        except (OSError, ValueError):
            pass

    def stop(self):
        self.process.kill()
        self.process.wait()


class Trial:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="jigsaw-ops-"))
        self.c = self.dir / "c"
        self.base = free_ports()
        self.jigsaw = JIGSAW
        self.children = []
        self.relays = {}

    def spawn(self, *words, jigsaw=None, **how):
        child = subprocess.Popen([jigsaw or self.jigsaw, *map(str, words)], text=True, **how)
        self.children.append(child)
        return child

    def run(self, *words, ok=True, timeout=150, jigsaw=None):
        child = self.spawn(
            *words,
            jigsaw=jigsaw,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        out, err = child.communicate(timeout=timeout)
        if ok and child.returncode:
            raise SetUp(
                f"{' '.join(map(str, words[:3]))} exited {child.returncode}: {err.strip()[-900:]}"
            )
        return subprocess.CompletedProcess(words, child.returncode, out, err)

    def ask(self, *words, folder=None, **how):
        return self.run(*words, "--cluster", folder or self.c, **how)

    def order(self, *words, **how):
        return self.ask(*words, "--reason", "a trial", **how)

    def lines(self, *words, **how):
        return [json.loads(line) for line in self.ask(*words, "--json", **how).stdout.splitlines()]

    def port(self, node):
        return self.base + 3 * (int(node[1:]) - 1)

    def home(self, node):
        return self.c / "nodes" / node

    def create(self, mission, nodes=3):
        self.run(
            "cluster",
            "up",
            self.c,
            "--mission",
            mission,
            "--nodes",
            nodes,
            "--base-port",
            self.base,
        )

    def up(self, **how):
        return self.run("cluster", "up", self.c, **how)

    def down(self):
        self.run("cluster", "down", self.c)

    def add(self, node, **how):
        return self.order(
            "cluster", "add", node, "--host", "127.0.0.1", "--base-port", self.port(node), **how
        )

    def start(self, node):
        """One node, as on a real machine."""
        log = (self.home(node) / "log").open("a")
        return self.spawn("node", self.home(node), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def pid(self, node):
        try:
            pid = int((self.home(node) / "pid").read_text())
            return (
                pid
                if alive(pid) and str(self.dir) in Path(f"/proc/{pid}/cmdline").read_text()
                else None
            )
        except (OSError, ValueError):
            return None

    def kill(self, *nodes):
        pids = [pid for node in nodes if (pid := self.pid(node))]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        until(lambda: not any(map(alive, pids)), 20, "nodes to die", 0.05)
        time.sleep(0.3)

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.home(node) / "data", ignore_errors=True)

    def relay_peers(self, nodes=("n1", "n2", "n3")):
        """With the documented `dial.` setting. It counts from each node's next start."""
        for caller in nodes:
            for callee in nodes:
                if caller != callee:
                    relay = Relay(self.base + 24 + len(self.relays), self.port(callee) + 1)
                    self.relays[caller, callee] = relay
                    with (self.home(caller) / "node.properties").open("a") as settings:
                        settings.write(f"dial.{callee}=127.0.0.1:{relay.port}\n")

    def cut(self, node):
        [relay.cut() for ends, relay in self.relays.items() if node in ends]

    def heal(self):
        [relay.heal() for relay in self.relays.values()]

    def token(self, which, folder=None):
        return ((folder or self.c) / "secrets" / f"{which}.token").read_text().strip()

    def http(self, node, route, token=None, body=None, timeout=10):
        """(status, text), or (0, reason)."""
        tls = ssl.create_default_context(cafile=self.c / "ca.pem")
        link = HTTPSConnection("127.0.0.1", self.port(node) + 2, timeout=timeout, context=tls)
        try:
            headers = {"Authorization": f"Bearer {token or self.token('read')}"}
            link.request(
                "GET" if body is None else "POST",
                f"/v1/{route}",
                body and json.dumps(body),
                headers,
            )
            answer = link.getresponse()
            return answer.status, answer.read().decode(errors="replace")
        except (OSError, HTTPException) as e:
            return 0, repr(e)
        finally:
            link.close()

    def windows(self, *words, window=2000, **how):
        """{(rule, place, start of window): record}"""
        return {
            (r["rule"], r["place"], t): r
            for r in self.lines("verdicts", *words, **how)
            for t in range(ms(r["from"]), ms(r["to"]), window)
        }

    def close(self):
        for child in self.children:
            if child.poll() is None:
                child.kill()
        for _ in range(2):
            for file in self.dir.glob("**/nodes/*/pid"):
                try:
                    pid = int(file.read_text())
                    if str(self.dir) in Path(f"/proc/{pid}/cmdline").read_text():
                        os.kill(pid, signal.SIGKILL)
                except (OSError, ValueError):
                    pass
            time.sleep(0.7)
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def main(script):
    """script(trial) returns (whether the bug showed, what was seen)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    trial = Trial()
    try:
        bug, seen = script(trial)
        code, last = int(bool(bug)), ("BUG: " if bug else "OK: ") + seen
    except Exception as e:
        traceback.print_exc()
        code, last = 2, f"SET-UP FAILED: {e}".replace("\n", " ")
    finally:
        trial.close()
    print(last, flush=True)
    sys.exit(code)


class Listener:
    """Stands at a stopped node's HTTP port with that node's certificate, and notes the tokens that it is sent."""

    def __init__(self, trial, node):
        self.tokens = set()
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(
            trial.home(node) / "node.pem", trial.home(node) / "secrets" / "node.key"
        )
        self.listener = socket.create_server(("127.0.0.1", trial.port(node) + 2))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            threading.Thread(
                target=self._serve, args=(self.listener.accept()[0],), daemon=True
            ).start()

    def _serve(self, caller):
        try:
            with self.tls.wrap_socket(caller, server_side=True) as link:
                for line in link.recv(65536).decode(errors="replace").splitlines():
                    if line.lower().startswith("authorization:"):
                        self.tokens.add(line.split()[-1])
                link.sendall(b"HTTP/1.1 503 No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        except OSError:
            pass
