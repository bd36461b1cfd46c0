"""Plays two robots that break a rule together, and a pager that prints the page.

Usage: python3 robots.py [BROKER_PORT [PAGER_PORT]]     It needs mosquitto_pub.

The drone d-1 publishes JSON lines and takes a picture of the substation. The vehicle agv-1
publishes VDA 5050 states and scans its radio.
"""

import json
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer

broker_port = sys.argv[1] if len(sys.argv) > 1 else "1883"
pager_port = int(sys.argv[2]) if len(sys.argv) > 2 else 9099
paged = threading.Event()


class Pager(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(204)
        self.end_headers()
        if alert["kind"] == "breach":
            print("PAGE:", alert["summary"])
            paged.set()

    def log_message(self, format: str, *args: object) -> None:
        pass


def publish(topic: str, message: object) -> None:
    command = ["mosquitto_pub", "-p", broker_port, "-q", "1", "-t", topic]
    subprocess.run([*command, "-m", json.dumps(message)], check=True)


def drone(step: int) -> None:
    line = {"source": "drone", "source_seq": step, "t": int(time.time() * 1000)}
    event = {"type": "collect", "kind": "imagery"} if step % 10 == 5 else {"type": "position"}
    publish("fleet/d-1/events", {**line, **event, "lat": 53.992, "lon": -1.542})


def vehicle(step: int) -> None:
    status = "FINISHED" if step % 10 >= 7 else "WAITING"
    state = {
        "headerId": step,
        "timestamp": datetime.now(UTC).isoformat(),
        "version": "2.1.0",
        "manufacturer": "acme",
        "serialNumber": "agv-1",
        "agvPosition": {"x": 3, "y": 4, "theta": 0, "mapId": "hall-1", "positionInitialized": True},
        "actionStates": [{"actionId": "a-1", "actionType": "scanRadio", "actionStatus": status}],
    }
    publish("uagv/v2/acme/agv-1/state", state)


pager = HTTPServer(("127.0.0.1", pager_port), Pager)
threading.Thread(target=pager.serve_forever, daemon=True).start()
for step in range(1, 61):
    drone(step)
    vehicle(step)
    if paged.wait(1):
        sys.exit(0)
sys.exit("No page came. Is the gateway running, and does 'jigsaw alerts list' show the route?")
