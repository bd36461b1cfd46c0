"""What a gateway's user does, step by step, on real processes.

python3 -m unittest tests.gateway.cases     # after `npm install` in tests/gateway
"""

import json
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path

from .rig import (
    BASE_PORT,
    BROKER_PORT,
    JIGSAW,
    TLS_PORT,
    Broker,
    Cluster,
    Json,
    Program,
    Publisher,
    now_ms,
    wait_for,
)

PAGER_PORT = BASE_PORT + 12
REASON = ("--reason", "A test")


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True)


class Case(unittest.TestCase):
    """Begins with what `jigsaw init --gateway` writes, and a broker."""

    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="jigsaw-gateway."))
        self.addCleanup(shutil.rmtree, self.folder)
        run(JIGSAW, "init", self.folder, "--gateway")
        self.edit("gateway.yaml", ":1883", f":{BROKER_PORT}")
        self.cluster = Cluster(self.folder)
        self.addCleanup(self.cluster.down)

    def edit(self, name: str, pattern: str, replacement: str, into: str = "") -> None:
        text, count = re.subn(pattern, replacement, (self.folder / name).read_text())
        self.assertTrue(count, pattern)
        (self.folder / (into or name)).write_text(text)

    def start(self, program: Program) -> Program:
        self.addCleanup(program.stop)
        return program.start()

    def start_gateway(self, file: str = "gateway.yaml") -> Program:
        gateway = self.cluster.gateway(file)
        gateway.log.unlink(missing_ok=True)
        self.start(gateway)
        wait_for("the gateway to listen", lambda: "Listening" in gateway.said())
        return gateway

    def shown(self) -> Json:
        return dict(self.cluster.records("status")[0]["gateways"][0])

    def http(self, route: str, body: bytes | None = None) -> str:
        request = urllib.request.Request(f"https://127.0.0.1:{BASE_PORT + 2}/v1/{route}", body)
        if body is None:
            token = (self.cluster.path / "secrets/read.token").read_text().strip()
            request.add_header("Authorization", f"Bearer {token}")
        trust = ssl.create_default_context(cafile=self.cluster.path / "ca.pem")
        with urllib.request.urlopen(request, context=trust, timeout=20) as answer:
            return str(answer.read().decode())


class Example(Case):
    def test_five_commands_lead_to_a_page_and_each_refusal_names_its_cause(self) -> None:
        self.start(Broker(self.folder, self.guarded_listener()))
        self.cluster.up()
        self.cluster.run("alerts", "add", "pager", f"http://127.0.0.1:{PAGER_PORT}", *REASON)
        gateway = self.start_gateway()
        paged = run(sys.executable, self.folder / "robots.py", BROKER_PORT, PAGER_PORT)
        self.assertIn("PAGE: Rule jigsaw is broken at substation", paged.stdout)
        self.assertIn("in use", self.refusal("spool: spool", "spool: spool"))
        gateway.stop(signal.SIGTERM)

        for pattern, mistake, cause in (
            ("name: dock-1", "name: dock1", "did you mean 'dock-1'"),
            ("spool:", "spol:", "did you mean 'spool'"),
            ("fleet/{agent}", "fleet/#", "exactly one level must be {agent}"),
            ("acme/{agent}", "acme/{agent}/state", "the gateway adds /state"),
            ("format: lines", "format: dji", "unknown format 'dji'"),
            ("kind: radio_metadata", "kind: radio_metadta", "did you mean 'radio_metadata'"),
            (", rotation: 0", "", "'rotation'"),
            ("mqtt://", "tcp://", "mqtt://HOST:PORT"),
        ):
            self.assertIn(cause, self.refusal(pattern, mistake))
        tls = f"broker: mqtts://localhost:{TLS_PORT}\nusername: dock\npassword_file: "
        self.assertIn("password", self.refusal("broker: .*", tls + "wrong\nca_file: broker.pem"))
        self.assertIn("certificate", self.refusal("broker: .*", tls + "right"))
        by_address = tls.replace("localhost", "127.0.0.1") + "right\nca_file: broker.pem"
        self.assertIn("certificate", self.refusal("broker: .*", by_address))
        self.edit("gateway.yaml", "broker: .*", tls + "right\nca_file: broker.pem", "tls.yaml")
        self.start_gateway("tls.yaml")
        self.assertIn("gateway dock-1", self.cluster.run("agent", "run", "d-1", check=False).stderr)

    def guarded_listener(self) -> str:
        key, certificate = self.folder / "broker.key", self.folder / "broker.pem"
        subject = ("-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost")
        made = ("-nodes", "-newkey", "rsa:2048", "-keyout", key, "-out", certificate)
        run("openssl", "req", "-x509", *made, *subject)
        run("mosquitto_passwd", "-b", "-c", self.folder / "users", "dock", "sésame")
        (self.folder / "right").write_text("sésame\r\n")
        (self.folder / "wrong").write_text("sesame\n")
        return (
            f"listener {TLS_PORT} 127.0.0.1\ncertfile {certificate}\nkeyfile {key}\n"
            f"password_file {self.folder / 'users'}\n"
        )

    def refusal(self, pattern: str, mistake: str) -> str:
        self.edit("gateway.yaml", pattern, mistake, "other.yaml")
        done = self.cluster.run("gateway", "run", self.folder / "other.yaml", check=False)
        self.assertEqual(done.returncode, 2, done.stderr)
        return done.stderr


class Shift(Case):
    def setUp(self) -> None:
        super().setUp()
        self.edit("mission.yaml", "window: 10s", "window: 2s")
        self.edit("mission.yaml", "within: 1h", "within: 4s")
        self.edit("gateway.yaml", "scanRadio", "pick")
        self.edit("roster.csv", ",2,radio", ",3,radio")
        self.broker = self.start(Broker(self.folder))
        self.cluster.up()
        self.gateway = self.start_gateway()
        self.drones = ["d-1"]
        self.ended = threading.Event()
        self.addCleanup(self.ended.set)
        threading.Thread(target=self.hover, daemon=True).start()
        script = Path(__file__).with_name("vehicle.js")
        command = ["node", str(script), str(BROKER_PORT)]
        vehicle = self.enterContext(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        self.addCleanup(vehicle.kill)
        assert vehicle.stdin and vehicle.stdout
        self.orders, self.answers = vehicle.stdin, vehicle.stdout
        self.assertEqual(self.answers.readline(), "ready\n")

    def hover(self) -> None:
        publisher: Publisher | None = None
        number = 0
        while not self.ended.wait(0.2):
            number += 1
            line = {"source": "s", "source_seq": number, "t": now_ms(), "type": "position"}
            message = json.dumps({**line, "lat": 53.992, "lon": -1.542}).encode()
            try:
                publisher = publisher or Publisher()
                publisher.send((f"fleet/{name}/events".encode(), message) for name in self.drones)
            except OSError:
                publisher = None

    def await_clear(self) -> None:
        """Waits until a window that begins after this call is Clear."""
        after = now_ms() + 2000

        def clear() -> bool:
            records = self.cluster.records("verdicts", "--rule", "jigsaw", "--from", after)
            return any(record["answer"] == "clear" for record in records)

        time.sleep(4)
        wait_for("a Clear", clear, 90)

    def test_from_a_clear_through_a_dead_gateway_to_a_new_one(self) -> None:
        self.await_clear()
        self.another_implementation_acts_once_and_its_site_stays_clear()
        self.operators_see_the_gateway_and_who_signed()
        self.a_robot_that_joins_the_roster_is_served()
        self.a_dead_gateway_is_one_incident()
        self.cluster.run("gateway", "reenrol", "dock-1", *REASON)
        shutil.rmtree(self.folder / "spool")
        self.start_gateway()
        self.await_clear()
        limits = self.cluster.records("verdicts", "--rule", "limits")
        self.assertEqual([r for r in limits if r["answer"] == "violation"], [])
        self.broker.stop()
        wait_for("status to miss the broker", lambda: self.shown()["state"] == "no_broker")
        self.assertIn("DOES NOT HEAR ITS BROKER", self.cluster.run("status").stdout)

    def another_implementation_acts_once_and_its_site_stays_clear(self) -> None:
        began = now_ms()
        print("pick", file=self.orders, flush=True)
        self.assertEqual(self.answers.readline(), "done\n")
        ended = now_ms()
        self.await_clear()
        log = self.cluster.records("evidence", "--agent", "agv-1", "--from", began)
        collects = [event for event in log if event["type"] == "collect"]
        self.assertEqual([event["kind"] for event in collects], ["radio_metadata"])
        # It has gone 6 m east.
        self.assertAlmostEqual(collects[0]["lon"], -1.542 + 6 / 65_590, places=6)
        period = ("--from", began, "--to", ended)
        answers = self.cluster.records("verdicts", "--rule", "jigsaw", *period)
        self.assertEqual({record["answer"] for record in answers}, {"clear"}, log)
        self.acted_ms = collects[0]["t"]

    def operators_see_the_gateway_and_who_signed(self) -> None:
        self.drones.append("d-2")
        wait_for("status to name a stranger", lambda: self.shown().get("unserved") == ["d-2"])
        self.assertIn("dock-1: it hears its broker", self.cluster.run("status").stdout)
        self.assertIn('jigsaw_gateway_hears_broker{gateway="dock-1"} 1.0', self.http("metrics"))
        self.assertEqual(json.loads(self.http("attention"))["gateways"][0]["state"], "up")
        forged = {"agent": "d-1", "report": json.dumps({"reported_ms": now_ms()}), "signature": ""}
        with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
            self.http("gateway-report", json.dumps(forged).encode())
        self.assertIn("the gateway dock-1", self.cluster.run("agent", "show", "d-1").stdout)
        rows = self.cluster.records("report", "--rule", "jigsaw")
        self.assertEqual(rows[0]["signed_by_gateways"], ["dock-1"])
        page, proof = self.folder / "report.html", self.folder / "proof.gz"
        self.cluster.run("report", "--signed", "--out", page, "--to", self.acted_ms)
        self.assertIn("that it received: dock-1", page.read_text())
        self.cluster.run("prove", "jigsaw", "substation", self.acted_ms, "--out", proof)
        verified = run(JIGSAW, "verify", proof, "--any-mission").stdout
        self.assertIn("signed by the gateway dock-1", verified)

    def a_robot_that_joins_the_roster_is_served(self) -> None:
        self.edit("roster.csv", "(?m)^d-1,squad-1(.*)", r"\g<0>\nd-2,squad-3\1")
        self.cluster.run("mission", "apply", self.folder / "mission.yaml", *REASON)
        wait_for("d-2 to be heard", lambda: self.shown().get("robots_heard") == 3)
        self.gateway.stop()
        self.gateway = self.start_gateway()
        self.await_clear()

    def a_dead_gateway_is_one_incident(self) -> None:
        self.gateway.stop()
        wait_for("status to miss the gateway", lambda: self.shown()["state"] == "silent")

        def blocked() -> list[Json]:
            incidents = self.cluster.records("incidents")
            return [one for one in incidents if one["kind"] == "blocked" and not one["resolved"]]

        incidents = wait_for("an incident", blocked, 120)
        self.assertEqual([one["gateway"] for one in incidents], ["dock-1"])
        self.assertEqual(sorted(incidents[0]["agents"]), ["agv-1", "d-1", "d-2"])
