"""With the example's files linked, as it suggests, Prometheus takes a new token at once but keeps a revoked node for five minutes.

It needs `prometheus` on the PATH. --control copies the new targets file into Prometheus's folder before the tokens are renewed.
"""

import re
import shutil
import urllib.request

from common import *


def case(rig):
    need(shutil.which("prometheus"), "it needs Prometheus")
    cluster = rig.cluster(
        rig.mission(
            edge(now()),
            [row("d-1", at(0))],
            NO_ENTRY,
            features(zone={"type": "Polygon", "coordinates": [square(500, 50)]}),
        )
    )
    home, address = (
        shutil.copytree("examples/prometheus", rig.folder / "prometheus"),
        f"127.0.0.1:{rig.port()}",
    )
    config = home / "prometheus.yml"
    config.write_text(
        re.sub(r"^alerting:\n( .*\n)+", "", config.read_text(), flags=re.M)
    )  # There is no Alertmanager here.
    need("alertmanagers" not in config.read_text(), "the example has changed its form")
    for name in ("ca.pem", "secrets/read.token", "prometheus-targets.json"):
        (home / Path(name).name).symlink_to(cluster / name)
    subprocess.Popen(
        [
            "prometheus",
            f"--config.file={config}",
            f"--storage.tsdb.path={rig.folder}/tsdb",
            f"--web.listen-address={address}",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )

    def targets():
        """{node: (health, the time of its last scrape)}"""
        with suppress(OSError):
            answer = json.load(
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{address}/api/v1/targets", timeout=5
                )
            )
            return {
                f"n{(int(t['labels']['instance'].split(':')[1]) - rig.base_port()) // 3 + 1}": (
                    t["health"],
                    to_ms(t["lastScrape"]),
                )
                for t in answer["data"]["activeTargets"]
                if t["labels"]["job"] == "jigsaw" and t["health"] != "unknown"
            }
        return {}

    need(
        wait_for(lambda: [health for health, _ in targets().values()] == ["up"] * 3, 60),
        "Prometheus does not scrape the nodes",
    )

    rig.must("cluster", "revoke", "n3", "--cluster", cluster, "--reason", "The van was stolen")
    need(
        len(json.loads((home / "prometheus-targets.json").read_text())[0]["targets"]) == 2,
        "the targets file still has the node",
    )
    if CONTROL:
        shutil.copyfile(cluster / "prometheus-targets.json", home / "draft")
        os.replace(home / "draft", home / "prometheus-targets.json")
    time.sleep(15)
    rig.must("key", "renew-tokens", "--cluster", cluster, "--reason", "The van was stolen")
    renewed = now()
    time.sleep(35)
    seen = targets()
    need(seen["n1"][0] == "up" and seen["n1"][1] > renewed, "Prometheus does not use the new token")
    if "n3" in seen and seen["n3"][1] > renewed:
        raise Wrong(
            f"Prometheus uses the new token (n1 is up), and called the revoked n3 {(seen['n3'][1] - renewed) / 1000:.0f} s after the renewal, "
            "though the linked targets file no longer names it"
        )
    return f"after the renewal Prometheus scrapes only {sorted(seen)}"


main(case)
