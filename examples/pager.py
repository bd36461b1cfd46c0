"""A stand-in for a pager, which prints the alerts that it gets. Usage: python3 pager.py PORT"""

import json
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer


class Pager(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if alert["kind"] != "heartbeat":
            print(f"PAGE {alert['id']} {alert['state']}: {alert['summary']}", flush=True)
        self.send_response(204)
        self.end_headers()

    def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
        """The alerts are all that this program prints."""


if __name__ == "__main__":
    HTTPServer(("127.0.0.1", int(sys.argv[1])), Pager).serve_forever()
