"""Runs a cluster and an agent from nothing but the OCI image's unpacked files.

No container engine is needed. Each program gets the image as its root, in a mount namespace of its
own. ARCHIVE may name the result of scripts/package, which is otherwise built here.
"""

import json
import os
import shutil
import ssl
import subprocess
import time
import unittest
from http.client import HTTPSConnection
from pathlib import Path

from .rig import BASE_PORT, ROOT, Case, eventually, jigsaw, records, run

VOLUME = "/var/lib/jigsaw"
# Its arguments are the root, the folder to mount as the volume, and what chroot is to do there.
CONTAIN = f"""
set -e
root=$1
for system in proc sys dev; do mount --rbind /$system "$root/$system"; done
mount --bind "$2" "$root{VOLUME}"
shift 2
exec "$@"
"""
# If one of these fails to load, the node may run all the same, but slowly.
NATIVE_LIBRARIES = ("netty_transport_native_epoll", "netty_tcnative", "amazonCorrettoCrypto")
UNSHARE = ("unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]))


@unittest.skipIf(
    subprocess.run([*UNSHARE, "true"], check=False).returncode,
    "this machine allows no mount namespaces, as inside most containers",
)
class Image(Case):
    def setUp(self) -> None:
        super().setUp()
        archive = os.environ.get("ARCHIVE") or run(ROOT / "scripts/package", self.work).strip()
        image = run(ROOT / "scripts/image", archive).strip()
        # skopeo checks every digest, and is not the program that wrote them.
        layout = f"{self.work}/layout:it"
        run("skopeo", "--insecure-policy", "copy", f"oci-archive:{image}", f"oci:{layout}")
        self.config = json.loads(run("skopeo", "inspect", "--config", f"oci:{layout}"))["config"]
        self.is_root = os.geteuid() == 0
        rootless = [] if self.is_root else ["--rootless"]
        run("umoci", "unpack", *rootless, "--image", layout, self.work / "bundle")
        self.cluster = self.work / "c"

    def contained(self, volume: Path, *arguments: str) -> list[object]:
        """Only root can become the image's user. Anybody else is mapped to root."""
        user = self.config["User"]
        if self.is_root:
            run("chown", "-R", user, volume)
        root = self.work / "bundle/rootfs"
        chroot = shutil.which("chroot", path=f"{os.defpath}:/usr/sbin:/sbin")
        return [
            *UNSHARE,
            *("bash", "-c", CONTAIN, "-", root, volume),
            *("env", "-i", *self.config["Env"]),
            *(chroot, *([f"--userspec={user}"] if self.is_root else []), root),
            *self.config["Entrypoint"],
            *(arguments or self.config["Cmd"]),
        ]

    def probe(self, node: int, path: str) -> tuple[int, bytes]:
        trust = ssl.create_default_context(cafile=self.cluster / "ca.pem")
        connection = HTTPSConnection(f"127.0.0.{node + 1}", BASE_PORT + 2, context=trust)
        try:
            connection.request("GET", path)
            answer = connection.getresponse()
            return answer.status, answer.read()
        except ConnectionError:
            return 0, b""
        finally:
            connection.close()

    def assertProbe(self, node: int, path: str, status: int) -> None:
        answer = eventually(lambda: self.probe(node, path), lambda one: one[0] == status)
        self.assertEqual(answer, (status, b""), f"{path}\n{self.log_of(f'n{node + 1}')}")

    def test_three_nodes_and_an_agent_find_a_breach(self) -> None:
        jigsaw("init", self.work / "m")
        jigsaw(
            *("cluster", "init", self.cluster, "--mission", self.work / "m/mission.yaml"),
            *("--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--base-port", BASE_PORT),
        )
        robot = self.work / "robot"
        shutil.copytree(self.cluster, robot, ignore=shutil.ignore_patterns("nodes"))

        nodes = [self.start("n1", *self.contained(self.cluster / "nodes/n1"))]
        self.assertProbe(0, "/livez", 200)
        self.assertProbe(0, "/healthz", 503)
        self.assertProbe(0, "/readyz", 503)
        for name in ("n2", "n3"):
            nodes.append(self.start(name, *self.contained(self.cluster / "nodes" / name)))
        for node in range(3):
            self.assertProbe(node, "/healthz", 200)
            self.assertProbe(node, "/readyz", 200)

        for agent, kind in (("d-1", "imagery"), ("d-2", "radio_metadata")):
            self.collect(robot, agent, kind)
        verdicts = eventually(
            lambda: jigsaw("verdicts", "--rule", "jigsaw", "--cluster", self.cluster),
            lambda text: "VIOLATION" in text,
        )
        self.assertRegex(verdicts, r"by d-1 #\d+, d-2 #\d+")

        mapped = Path(f"/proc/{nodes[0].pid}/maps").read_text()
        for library in NATIVE_LIBRARIES:
            self.assertIn(library, mapped)
        # The image must pass on a name that is not ASCII, although it has no program `locale`.
        order = ("retention", "30d", "--cluster", VOLUME, "--reason", "Zürich")
        run(*self.contained(robot, *order))
        self.assertIn("Zürich", jigsaw("audit", "--cluster", self.cluster))

        nodes[0].terminate()
        self.assertEqual(nodes[0].wait(), 143)
        self.assertTrue(all("level" in line for line in records(self.log_of("n1"))))

    def collect(self, robot: Path, agent: str, kind: str) -> None:
        command = self.contained(robot, "agent", "run", agent, "--cluster", VOLUME)
        process = self.start(agent, *command)
        print('{"type":"alive","records_first":true}', file=process.stdin, flush=True)
        self.assertIn("recorded", eventually(lambda: self.log_of(agent), lambda s: "recorded" in s))
        event = {"t": time.time_ns() // 1_000_000, "lat": 53.992, "lon": -1.542, "kind": kind}
        print(json.dumps(event | {"type": "collect"}), file=process.stdin, flush=True)
