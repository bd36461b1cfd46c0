"""What the scripts beside this file share: a small regional cluster of real processes.

Each node has a loopback address of its own, so the cluster takes it for a machine. Regions reach each
other through relays (the `dial.` setting), which a script can cut.
"""

import json
import math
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
from datetime import UTC, datetime
from http.client import HTTPException, HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

JIGSAW = str(Path("jigsaw").resolve())
CONTROL = "--control" in sys.argv
BEGAN = time.time()
WINDOW_MS = 2000
APART_M = 6000
SPAN = 160  # Ports of one trial.
# Compiling is most of a small cluster's cost.
ENVIRONMENT = os.environ | {
    "JIGSAW_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
}


class SetUp(Exception):
    pass


def now_ms():
    return int(time.time() * 1000)


def iso(at_ms):
    return datetime.fromtimestamp(at_ms / 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def ms(text):
    return int(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


def until(holds, seconds, what=None, pause=0.4):
    """The first true value. If there is none in time, and `what` is given, the set-up has failed."""
    end = time.time() + seconds
    while not (value := holds()) and time.time() < end:
        time.sleep(pause)
    if not value and what:
        raise SetUp(f"waited {seconds} s for {what}")
    return value


def free_ports():
    low, high = map(int, os.environ.get("PORTS", "9000-9499").split("-"))
    bases = list(range(low, high - SPAN + 2, SPAN))
    random.shuffle(bases)
    for base in bases:
        try:
            for port in range(base, base + SPAN):
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            pass
    raise SetUp("no free ports")


def at(east_m, north_m=0):
    lon = -1.5 + east_m / (111_560 * math.cos(math.radians(54)))
    return {"lat": round(54 + north_m / 111_305, 7), "lon": round(lon, 7)}


def point(name, region, east_m):
    there = at(east_m)
    shape = {"type": "Point", "coordinates": [there["lon"], there["lat"]]}
    return {"type": "Feature", "id": name, "properties": {"region": region}, "geometry": shape}


def box(name, region, east_m, half_m=150):
    corners = [
        at(east_m + x * half_m, y * half_m)
        for x, y in ((-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1))
    ]
    shape = {"type": "Polygon", "coordinates": [[[c["lon"], c["lat"]] for c in corners]]}
    return {"type": "Feature", "id": name, "properties": {"region": region}, "geometry": shape}


class Relay:
    """Forwards a port to a node's, and can be cut."""

    def __init__(self, port, target):
        self.port, self.target, self.whole, self.links = port, target, True, []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self):
        self.whole = False
        links, self.links = self.links, []
        self._end(links)

    @staticmethod
    def _end(links):
        for link in links:
            try:
                link.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def _accept(self):
        while True:
            try:
                caller, _ = self.listener.accept()
            except OSError:
                return
            try:
                if not self.whole:
                    raise OSError
                node = socket.create_connection(self.target)
            except OSError:
                caller.close()
                continue
            self.links += [caller, node]
            for ends in (caller, node), (node, caller):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source, sink):
        try:
            while (data := source.recv(1 << 18)) and self.whole:
                sink.sendall(data)
        except OSError:
            pass
        self._end([source, sink])
        self.links = [link for link in self.links if link is not source]


class Robot:
    """`jigsaw agent run`, whose one numbered source gives a position twice a second."""

    def __init__(self, trial, name, folder=None, more=()):
        self.trial, self.name, self.at = trial, name, at(trial.agents.get(name, ("", 0))[1])
        self.replies, self.lock, self.beating = [], threading.Lock(), True
        self.log = trial.dir / f"{name}.log"
        words = [
            "agent",
            "run",
            name,
            "--cluster",
            folder or trial.c,
            "--spool",
            trial.dir / f"spool-{name}",
            *more,
        ]
        self.process = trial.spawn(
            *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.log.open("a")
        )
        threading.Thread(target=self._read, daemon=True).start()
        threading.Thread(target=self._beat, daemon=True).start()

    def send(self, **line):
        with self.lock:
            number = self.trial.numbers[self.name] = self.trial.numbers.get(self.name, 0) + 1
            stamp = {"t": now_ms(), "source": "robot", "source_seq": number}
            self.process.stdin.write(json.dumps(self.at | stamp | line) + "\n")
            self.process.stdin.flush()

    def _read(self):
        for line in self.process.stdout:
            self.replies.append(json.loads(line))

    def _beat(self):
        try:
            while self.process.poll() is None:
                if self.beating:
                    self.send(type="position")
                time.sleep(0.5)
        except (OSError, ValueError):
            pass

    def kill(self):
        self.process.kill()
        self.process.wait()


class Pager:
    """A webhook's receiver."""

    def __init__(self, port):
        self.url, self.got = f"http://127.0.0.1:{port}/", []
        got = self.got

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                got.append(
                    (time.time(), json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                )
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        self.server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


class Trial:
    """Regions lie in a row, 6 km apart. Each has a zone (rule `radio`) and a site (rule `jigsaw`)."""

    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="jigsaw-trial-"))
        self.c = self.dir / "c"
        self.base = free_ports()
        self.children, self.nodes, self.relays, self.homes = [], {}, {}, {}
        self.agents, self.robots, self.numbers = {}, {}, {}

    def spawn(self, *words, **how):
        child = subprocess.Popen([JIGSAW, *map(str, words)], text=True, env=ENVIRONMENT, **how)
        self.children.append(child)
        return child

    def run(self, *words, ok=True, timeout=150):
        child = self.spawn(
            *words,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        try:
            out, err = child.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            child.kill()
            out, err = child.communicate()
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
        return [
            json.loads(line)
            for line in self.ask(*words, "--json", **{"ok": False} | how).stdout.splitlines()
        ]

    def write_mission(self, regions, each=1, border=False, stored=(), extra=""):
        """Agents are `north-1` and so on. With `border`, the first two regions share a zone and a site too."""
        zones, sites = [], []
        for i, region in enumerate(regions):
            zones.append(box(f"{region}-zone", region, i * APART_M))
            sites.append(point(f"{region}-site", region, i * APART_M))
            self.agents |= {
                f"{region}-{n + 1}": (region, i * APART_M + 10 * n) for n in range(each)
            }
        if border:
            zones.append(box("border-zone", regions[0], APART_M / 2))
            sites.append(point("border-site", regions[1], APART_M / 2))
            self.agents |= {f"{r}-b": (r, APART_M / 2 + off) for r, off in zip(regions, (-40, 40))}
        self.agents |= {
            name: (name.split("-")[0], regions.index(name.split("-")[0]) * APART_M)
            for name in stored
        }
        self.files = self.dir / "mission"
        self.files.mkdir()
        self.starts = now_ms() // 10_000 * 10_000
        (self.files / "mission.yaml").write_text(
            f"name: trial\nstarts: {iso(self.starts)}\nwindow: 2s\nroster: roster.csv\n{extra}rules:\n"
            "  - {name: jigsaw, type: collection, places: sites.geojson, kinds: [imagery, radio], within: 6s}\n"
            "  - {name: radio, type: budget, places: zones.geojson, under: 100, within: 4s}\n"
        )
        rows = ["agent,squad,region,lat,lon,max_speed,kinds,sensor_range,range,state"]
        for name, (region, east_m) in self.agents.items():
            there, state = at(east_m), "stored" * (name in stored)
            rows.append(
                f"{name},{name}-squad,{region},{there['lat']},{there['lon']},2,imagery radio,150,300,{state}"
            )
        (self.files / "roster.csv").write_text("\n".join(rows) + "\n")
        for name, features in ("sites", sites), ("zones", zones):
            (self.files / f"{name}.geojson").write_text(
                json.dumps({"type": "FeatureCollection", "features": features})
            )
        self.stored = stored

    def host(self, node):
        return f"127.0.9.{int(node[1:])}"

    def home(self, node):
        deployed = self.dir / "machines" / "nodes" / node
        return deployed if deployed.exists() else self.c / "nodes" / node

    def deploy(self, node):
        """The node runs from a copy of its folder, as on a real machine."""
        shutil.copytree(self.c / "nodes" / node, self.dir / "machines" / "nodes" / node)

    def create(self, *regions, size=3, deploy=False):
        """With no region, a plain cluster of three nodes. `size` may be one number for each region."""
        words, sizes = [], size if isinstance(size, tuple) else (size,) * 9
        for region, count in zip(regions or [""], sizes):
            names = [f"n{len(self.homes) + i + 1}" for i in range(count)]
            self.homes |= dict.fromkeys(names, region)
            hosts = ",".join(map(self.host, names))
            words.append(f"--region={region}={hosts}" if region else f"--hosts={hosts}")
        self.run(
            "cluster",
            "init",
            self.c,
            "--mission",
            self.files / "mission.yaml",
            "--base-port",
            self.base,
            "--stripes",
            1,
            *words,
        )
        for node in self.homes:
            if deploy:
                self.deploy(node)
            self.dial(node)
        self.start(*self.homes)
        self.start_robots(*(name for name in self.agents if name not in self.stored))
        self.await_ready(*self.homes)

    def dial(self, caller, callees=None):
        """The node reaches other regions' nodes through one relay for each of them and its own region."""
        for callee in callees or self.homes:
            way = self.homes[caller], callee
            if self.homes.get(callee) != self.homes[caller]:
                if way not in self.relays:
                    self.relays[way] = Relay(
                        self.base + 70 + len(self.relays), (self.host(callee), self.base + 1)
                    )
                with (self.home(caller) / "node.properties").open("a") as settings:
                    settings.write(f"dial.{callee}=127.0.0.1:{self.relays[way].port}\n")

    def cut(self, region):
        for (caller, callee), relay in self.relays.items():
            if region in (caller, self.homes.get(callee)):
                relay.cut()

    def start(self, *nodes):
        for node in nodes:
            settings = self.home(node) / "node.properties"  # Fewer heartbeats spare the cores.
            settings.write_text(
                settings.read_text().replace("# heartbeat_ms=30", "heartbeat_ms=150")
            )
            options = self.home(node) / "jvm.options"
            options.write_text(options.read_text().replace("UseZGC", "UseSerialGC"))
            log = (self.home(node) / "log").open("a")
            self.nodes[node] = self.spawn(
                "node", self.home(node), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def start_robots(self, *names, **how):
        self.robots |= {name: Robot(self, name, **how) for name in names}

    def pid(self, node):
        """Also of a node that a command has started."""
        try:
            pid = int((self.home(node) / "pid").read_text())
            return pid if str(self.dir) in Path(f"/proc/{pid}/cmdline").read_text() else None
        except (OSError, ValueError):
            return None

    def signal(self, which, *nodes):
        for pid in filter(None, map(self.pid, nodes)):
            os.kill(pid, which)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        until(lambda: not any(map(self.pid, nodes)), 20, "nodes to die", 0.05)
        for node in nodes:
            if node in self.nodes:
                self.nodes[node].kill()
                self.nodes.pop(node).wait()
        time.sleep(0.3)

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.home(node) / "data", ignore_errors=True)

    def burn(self, *nodes):
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.home(node))

    def add(self, node, region, start=True):
        self.order(
            "cluster",
            "add",
            node,
            "--region",
            region,
            "--host",
            self.host(node),
            "--base-port",
            self.base,
        )
        self.homes[node] = region
        if start:
            self.start(node)

    def take_over(self, region, *words, **how):
        return self.order("cluster", "take-over", region, *words, **how)

    def resume(self, region, **how):
        return self.order("cluster", "resume", "--region", region, **how)

    def token(self, which="read", folder=None):
        return ((folder or self.c) / "secrets" / f"{which}.token").read_text().strip()

    def http(self, node, route, token=None, body=None, timeout=10):
        """(status, text), or (0, reason). `n1@n4` is the first stand-in on that machine."""
        port = self.base + (5 if "@" in node else 2)
        tls = ssl.create_default_context(cafile=self.c / "ca.pem")
        link = HTTPSConnection(self.host(node.split("@")[-1]), port, timeout=timeout, context=tls)
        try:
            headers = {"Authorization": f"Bearer {token or self.token()}"}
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

    def document(self, node, route, **how):
        status, text = self.http(node, route, **how)
        return json.loads(text.strip() or "{}") if status == 200 else {}

    def stream(self, node, route, **how):
        status, text = self.http(node, route, **how)
        lines = (
            [json.loads(line) for line in text.splitlines() if line.strip()]
            if status == 200
            else []
        )
        return [line for line in lines if not {"heartbeat", "end", "error"} & set(line)]

    def await_ready(self, *nodes, seconds=120):
        until(
            lambda: all(self.http(node, "ready")[0] == 200 for node in nodes),
            seconds,
            f"{nodes} to be ready",
        )

    def await_mirror(self, node, since_ms=None):
        """Until the mirror of that node's region has all up to now."""
        since_ms = since_ms or now_ms()

        def has_all():
            through = self.document(node, "node").get("mirror", {}).get("through")
            return through and ms(through) > since_ms

        until(has_all, 60, f"the mirror of {node}'s region")

    def windows(self, node, query=""):
        """{(place, start of window): record}"""
        return {
            (r["place"], t): r
            for r in self.stream(node, f"verdicts?{query}")
            for t in range(ms(r["from"]), ms(r["to"]), WINDOW_MS)
        }

    def await_answer(self, node, place, answer, since_ms, seconds=60, must=True):
        """The first record with that answer at the place, for a window that ends after that time."""

        def found():
            records = self.stream(node, f"verdicts?place={place}&from={since_ms}")
            return next((r for r in records if r["answer"] == answer), None)

        return until(found, seconds, must and f"a verdict {answer} at {place}")

    def pager(self, number=0):
        return Pager(self.base + 150 + number)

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
        for relay in self.relays.values():
            relay.cut()
            Relay._end([relay.listener])
            relay.listener.close()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


def play(steps):
    """`steps(trial)` gives whether the bug showed, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    trial, code, saw = None, 2, "stopped"
    try:
        trial = Trial()
        showed, saw = steps(trial)
        code = int(bool(showed))
    except SetUp as e:
        saw = f"the set-up failed: {e}"
    except Exception as e:
        traceback.print_exc()
        saw = f"the set-up failed: {e!r}"
    finally:
        if trial:
            trial.close()
    print(saw, flush=True)
    sys.exit(code)
