"""Receivers of alerts, and small missions, for the scripts beside it. They use the ports from 20 above the cluster's first."""

import gzip
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import *

CELL, OUT = at(0), at(150)


class Hook:
    """A webhook. `answer(message)` gives the status, and may take its time. `got` has what was answered with 2xx."""

    def __init__(self, rig, answer=lambda message: 200, offset=20):
        self.got, self.tried, self.answer, hook = [], [], answer, self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                hook.tried.append((now(), message))
                status = hook.answer(message)
                if status and status // 100 == 2:
                    hook.got.append((now(), message))
                try:
                    if status:
                        self.send_response(status)
                        self.send_header("Content-Length", "0")
                        self.end_headers()
                except OSError:
                    pass

            def log_message(self, *_):
                pass

        self.rig, self.url = rig, f"http://127.0.0.1:{rig.port + offset}/hook"
        self.server = ThreadingHTTPServer(("127.0.0.1", rig.port + offset), Handler)
        self.server.daemon_threads = True
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def of(self, kind, state="firing", since=0):
        return [m for t, m in self.got if m["kind"] == kind and m["state"] == state and t >= since]

    def show(self):
        for t, m in self.got:
            if m["kind"] != "heartbeat":
                print(
                    f"    {(t - self.rig.starts) / 1000:+7.1f} s  {m['id']} {m['state']}: {m['summary']}",
                    flush=True,
                )


class Alertmanager:
    """A real one, which passes its pages to a webhook."""

    def __init__(self, rig):
        program = shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")
        if not program:
            raise SetupFailed("Alertmanager is not on the PATH")
        self.pager, self.url = Hook(rig, offset=21), f"http://127.0.0.1:{rig.port + 22}"
        config = rig.folder / "alertmanager.yml"
        route = {
            "receiver": "pager",
            "group_by": ["..."],
            "group_wait": "1s",
            "group_interval": "2s",
        }
        config.write_text(
            json.dumps(
                {
                    "route": route,
                    "receivers": [{"name": "pager", "webhook_configs": [{"url": self.pager.url}]}],
                }
            )
        )
        words = [
            f"--config.file={config}",
            f"--storage.path={rig.folder / 'am'}",
            f"--web.listen-address=127.0.0.1:{rig.port + 22}",
        ]
        process = subprocess.Popen(
            [program, *words, "--cluster.listen-address="], stderr=subprocess.DEVNULL
        )
        rig.closers.append(process.kill)
        wait(lambda: self.active() is not None, "Alertmanager")

    def active(self, kind=None):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                self.url + "/api/v2/alerts", timeout=5
            ) as answer:
                return [
                    a
                    for a in json.load(answer)
                    if kind is None or a["labels"]["alertname"] == "jigsaw_" + kind
                ]
        except OSError:
            return None


def cell_mission(rig, agents, at_most=0, **more):
    """One cell of 100 m, and agents that wait 100 m outside it. They may fly at 500 m/s, so that they can hop in and out."""
    rig.top["tolerance"] = "none"
    rig.rule("crowding", "occupancy", {"cell": square(0)}, at_most=at_most, **more)
    for name in agents:
        rig.row(name, OUT, max_speed=500, squad="squad-" + name)


def move(agent, where):
    with agent.lock:
        agent.where = where


def visit(agent, seconds=2):
    """Returns a time at which it was in the cell."""
    move(agent, CELL)
    time.sleep(seconds / 2)
    inside = now()
    time.sleep(seconds / 2)
    move(agent, OUT)
    return inside


def incidents(rig, query="", node=None):
    status, said = rig.http("incidents?" + query, node=node)
    if status != 200:
        raise SetupFailed(f"incidents gave {status}: {said}")
    return json.loads(said)["incidents"]


def holds(check, seconds):
    try:
        return wait(check, "", seconds)
    except SetupFailed:
        return None


def read_proof(path):
    return [json.loads(line) for line in gzip.open(path, "rt")]


def write_proof(path, lines):
    with gzip.open(path, "wt") as out:
        out.writelines(json.dumps(line) + "\n" for line in lines)
    return path


def tell(done):
    print(
        "".join(f"    {line}\n" for line in (done.stdout + done.stderr).splitlines())
        + f"    exit {done.returncode}",
        flush=True,
    )
    return done


def fingerprint(rig):
    return next(
        w
        for w in rig.run("mission", "fingerprint", "--cluster", rig.cluster).stdout.split()
        if len(w) == 64
    )
