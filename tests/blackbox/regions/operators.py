"""Gives each region's orders through the command line, and writes down how they ended."""

import re
import shutil
from itertools import count

from ..cluster import now_ms
from .cluster import Regions
from .history import History
from .pages import FOR_ALL


class Operators:
    def __init__(self, cluster: Regions, history: History) -> None:
        self._cluster, self._history = cluster, history
        self._numbers = count(1)

    def order(self, region: str, *words: str, owed: int | None = 0) -> bool:
        """With no region it is for all. `owed` is the exit code that is promised, if any."""
        reason, began = f"order {next(self._numbers)}", now_ms()
        scope = ["--region", region] if region else []
        done = self._cluster.command(*words, *scope, "--reason", reason)
        outcome = {"exit": done.returncode, "owed": owed, "said": done.stderr[-300:]}
        about = {"region": region, "words": words, "reason": reason, "began": began}
        self._history.note("orders", about | outcome)
        return done.returncode == 0

    def add_pagers(self, port: int) -> None:
        for region in self._cluster.nodes:
            url = f"http://127.0.0.1:{port}/{region}"
            self.order(region, "alerts", "add", f"pager-{region}", url, "--heartbeat=10s")
        self.order("", "alerts", "add", "pager", f"http://127.0.0.1:{port}/{FOR_ALL}")

    def add_alertmanager(self, url: str) -> None:
        """An alert is held just long enough for its watcher to see it."""
        self.order("", "alerts", "add", "manager", url, "--format=alertmanager", "--hold=2s")

    def work(self, region: str, cut_off: str) -> None:
        """What operators can do on either side of a cut, and one thing that they cannot."""
        listed = self._cluster.document(region, f"incidents?region={region}&kind=breach")
        own = [i for i in listed.get("incidents", ()) if i["place"].startswith(f"{region}.")]
        if not own:
            raise RuntimeError(f"{region} lists no breach of its own: {listed}")
        if region == cut_off:  # First, since only this one needs a mission that still runs.
            self.order(region, "mission", "apply", self._without_range(region), owed=4)
        self.order(region, "acknowledge", own[0]["id"])
        self.order(region, "key", "rotate", f"{region}.at.{region}.1")

    def _without_range(self, region: str) -> str:
        """The mission with one of the region's agents free to go anywhere."""
        files = self._history.folder / f"widened-{next(self._numbers)}"
        shutil.copytree(self._history.folder / "fleet", files)
        roster = files / "roster.csv"
        row = rf"^({region}\.at\.{region}\.2,.*,)\d+$"
        roster.write_text(re.sub(row, r"\1", roster.read_text(), flags=re.MULTILINE))
        return str(files / "mission.yaml")

    def take_over(self, region: str, partner: str) -> None:
        port = f"--base-port={self._cluster.ports_for_stand_ins()}"
        if not self.order(partner, "cluster", "take-over", region, port):
            raise RuntimeError(f"{partner} did not take {region} over")
        self._cluster.hosts[region] = self._cluster.hosts[partner]

    def resume(self, region: str) -> None:
        self.order(region, "cluster", "resume")
