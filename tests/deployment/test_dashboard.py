"""Asks a real Prometheus, which scrapes a real cluster, every query of the Grafana dashboard."""

import json
import math
import shutil
import time
from typing import Any
from urllib.error import HTTPError, URLError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

from .rig import BASE_PORT, ROOT, SPARE_PORT, Case, eventually, jigsaw

DASHBOARD = json.loads((ROOT / "examples/grafana/dashboard.json").read_text())
ROSTER = """agent,squad,region,lat,lon,max_speed,kinds,sensor_range,range,gateway
d-1,squad-1,north,53.992,-1.542,20,imagery radio_metadata,150,5000,
g-1,squad-2,north,53.992,-1.542,2,,0,500,dock
"""


def series_of(target: dict[str, Any]) -> list[Any]:
    """Grafana puts a length of some scrapes in place of its variable."""
    query = urlencode({"query": target["expr"].replace("$__rate_interval", "1m")})
    address = f"http://127.0.0.1:{SPARE_PORT}/api/v1/query?{query}"
    try:
        with build_opener(ProxyHandler({})).open(address) as answer:
            return list(json.load(answer)["data"]["result"])
    except HTTPError as refusal:
        assert refusal.code == 503, f"{target['expr']}: {refusal.read()!r}"
    except URLError:
        pass
    return []  # Prometheus is still starting.


def draws(target: dict[str, Any]) -> bool:
    """Whether it gives numbers, and the legend tells all its lines apart."""
    series = series_of(target)
    names = set()
    for one in series:
        name = target["legendFormat"]
        for label, value in one["metric"].items():
            name = name.replace("{{" + label + "}}", value)
        if "{{" not in name and math.isfinite(float(one["value"][1])):
            names.add(name)
    return 0 < len(names) == len(series)


def value_of(title: str) -> float | None:
    (panel,) = (one for one in DASHBOARD["panels"] if one["title"] == title)
    series = series_of(panel["targets"][0])
    return float(series[0]["value"][1]) if series else None


class Dashboard(Case):
    def test_every_query_draws_and_the_top_row_follows_the_cluster(self) -> None:
        cluster = self.work / "c"
        jigsaw("init", self.work / "m")
        (self.work / "m/roster.csv").write_text(ROSTER)
        mission = self.work / "m/mission.yaml"
        self.addCleanup(jigsaw, "cluster", "down", cluster)
        jigsaw("cluster", "up", cluster, "--mission", mission, "--base-port", BASE_PORT)
        self.start_prometheus()
        agent = self.start("d-1", ROOT / "jigsaw", "agent", "run", "d-1", "--cluster", cluster)

        def tell(**event: object) -> None:
            here = {"t": time.time_ns() // 1_000_000, "lat": 53.992, "lon": -1.542}
            print(json.dumps(here | event), file=agent.stdin, flush=True)

        def blank_queries() -> list[str]:
            tell(type="position")
            targets = [one for panel in DASHBOARD["panels"] for one in panel.get("targets", [])]
            self.assertGreater(len(targets), 20)
            return [target["expr"] for target in targets if not draws(target)]

        tell(type="alive", records_first=True)
        self.assertEqual(eventually(blank_queries, lambda blank: not blank), [], self.log_of("d-1"))
        self.assertShows("Places in Violation", 0)
        self.assertShows("Nodes that are down", 0)

        for kind in ("imagery", "radio_metadata"):
            tell(type="collect", kind=kind)
        self.assertShows("Places in Violation", 1)
        self.assertShows("Now", 0)

        jigsaw("cluster", "down", cluster)
        self.assertShows("Nodes that are down", 3)
        self.assertShows("Places in Violation", None)
        self.assertShows("Now", None)

    def assertShows(self, title: str, value: float | None) -> None:
        self.assertEqual(
            eventually(lambda: value_of(title), lambda one: one == value), value, title
        )

    def start_prometheus(self) -> None:
        """With the example's own file, set up as its first lines say, but scraping more often."""
        folder = self.work / "prometheus"
        shutil.copytree(ROOT / "examples/prometheus", folder)
        for name in ("ca.pem", "secrets/read.token", "prometheus-targets.json"):
            shutil.copy(self.work / "c" / name, folder)
        settings = folder / "prometheus.yml"
        text = settings.read_text().replace("scrape_interval: 15s", "scrape_interval: 3s")
        settings.write_text(text.replace('["alertmanager:9093"]', "[]"))
        self.start(
            "prometheus",
            "prometheus",
            f"--config.file={settings}",
            f"--storage.tsdb.path={folder}/data",
            f"--web.listen-address=127.0.0.1:{SPARE_PORT}",
        )
