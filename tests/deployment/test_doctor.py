"""Gives `jigsaw doctor` a real cluster, first sound and then with faults of each sort."""

import os
import signal
import subprocess
from typing import Any

from .rig import BASE_PORT, ROOT, Case, eventually, jigsaw, records, run

OPTION = "-XX:+ExitOnOutOfMemoryError"


def doctor(*arguments: object, before: str = "true") -> tuple[int, dict[tuple[str, str], Any]]:
    """Its exit status, and its findings by check and subject."""
    words = [str(word) for word in (ROOT / "jigsaw", "doctor", "--json", *arguments)]
    done = subprocess.run(
        ["bash", "-c", f'{before} && exec "$@"', "-", *words],
        stdout=subprocess.PIPE,
        text=True,
        check=False,
    )
    return done.returncode, {(one["check"], one["subject"]): one for one in records(done.stdout)}


class Doctor(Case):
    def test_it_finds_each_fault_on_the_node_that_has_it(self) -> None:
        cluster = self.work / "c"
        jigsaw("init", self.work / "m")
        mission = self.work / "m/mission.yaml"
        self.addCleanup(jigsaw, "cluster", "down", cluster)
        jigsaw("cluster", "up", cluster, "--mission", mission, "--base-port", BASE_PORT)
        jigsaw("cluster", "ready", "--cluster", cluster)
        robot = ("agent", "run", "d-1", "--cluster", cluster)
        run("python3", ROOT / "examples/piped_robot.py", ROOT / "jigsaw", *robot)

        _, found = doctor("--cluster", cluster)
        for check in ("open files", "memory", "Java options", "clock"):
            for node in ("n1", "n2", "n3"):
                self.assertEqual(found[check, node]["level"], "ok", found)
        self.assertRegex(found["sync time", "n1"]["found"], r"takes \d+\.\d ms")
        self.assertEqual(found["upgrade of nodes", "the cluster"]["level"], "ok")
        self.assertRegex(found["upgrade of agents", "the cluster"]["found"], ": d-2, d-3$")

        jigsaw("cluster", "down", cluster)
        options = cluster / "nodes/n2/jvm.options"
        options.write_text(options.read_text().replace(OPTION, "-Xmx1000m"))
        status, found = doctor(cluster / "nodes/n2", before="ulimit -n 1400")
        self.assertEqual(status, 1)
        self.assertIn("its limit is 1400", found["open files", "this machine"]["found"])
        self.assertIn("its heap is 1000 MiB", found["memory", "this machine"]["found"])
        self.assertIn(OPTION, found["Java options", "this machine"]["advice"])

        jigsaw("cluster", "up", cluster)
        pids = [int((cluster / f"nodes/n{n}/pid").read_text()) for n in (1, 2, 3)]
        run("prlimit", "--pid", pids[0], "--nofile=1400:1400")
        os.kill(pids[2], signal.SIGKILL)
        expected = {
            ("open files", "n1"): "problem",
            ("open files", "n2"): "ok",
            ("memory", "n1"): "ok",
            ("memory", "n2"): "warning",
            ("Java options", "n2"): "warning",
            ("state", "n3"): "problem",
            ("copies", "the cluster"): "problem",
            ("upgrade of nodes", "the cluster"): "not_checked",
        }
        self.assertFinds(expected)

        os.kill(pids[1], signal.SIGKILL)
        expected = {
            ("open files", "n1"): "problem",
            ("state", "n2"): "problem",
            ("verdicts", "shard 0"): "problem",
            ("agents", "the cluster"): "not_checked",
        }
        self.assertFinds(expected)

    def assertFinds(self, expected: dict[tuple[str, str], str]) -> None:
        """The nodes take a moment to notice a fault."""

        def ask() -> tuple[int, dict[tuple[str, str], str]]:
            status, found = doctor("--cluster", self.work / "c")
            return status, {key: found[key]["level"] for key in expected if key in found}

        self.assertEqual(eventually(ask, lambda answer: answer == (1, expected)), (1, expected))
