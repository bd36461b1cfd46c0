"""A real Alertmanager, whose alerts are written down like a pager's as they come and go."""

import json
import subprocess
from threading import Event
from urllib.request import ProxyHandler, build_opener

from ..cluster import wait_until
from ..logs import Json
from .history import History
from .pages import ALERTMANAGER


class Alertmanager:
    def __init__(self, port: int, history: History) -> None:
        self.url, self._history = f"http://127.0.0.1:{port}", history
        folder = history.folder / ALERTMANAGER
        folder.mkdir()
        settings = "route: {receiver: nobody}\nreceivers: [{name: nobody}]\n"
        (folder / "settings.yaml").write_text(settings)
        options = ["--config.file=settings.yaml", "--storage.path=.", "--cluster.listen-address="]
        with (folder / "log").open("w") as log:
            command = ["prometheus-alertmanager", f"--web.listen-address=127.0.0.1:{port}"]
            self._process = subprocess.Popen([*command, *options], cwd=folder, stderr=log)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def watch(self, done: Event) -> None:
        wait_until(self._answers, "Alertmanager")
        before: dict[str, Json] = {}
        while not done.wait(0.25):
            now = self._breaches()
            for state, some, others in ("firing", now, before), ("resolved", before, now):
                for key in some.keys() - others.keys():
                    page = {"side": ALERTMANAGER, "kind": "breach", "state": state}
                    self._history.note("pages", some[key] | page)
            before = now

    def _answers(self) -> bool:
        try:
            self._breaches()
        except OSError:
            return False
        return True

    def _breaches(self) -> dict[str, Json]:
        """The labels of those that fire."""
        with build_opener(ProxyHandler({})).open(f"{self.url}/api/v2/alerts", timeout=30) as answer:
            return {
                alert["fingerprint"]: alert["labels"]
                for alert in json.load(answer)
                if alert["labels"]["alertname"] == "jigsaw_breach"
            }
