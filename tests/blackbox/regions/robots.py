"""The process that plays the whole fleet."""

import os
import subprocess

from ..cluster import JIGSAW, wait_until
from .cluster import Regions
from .history import History


class Robots:
    def __init__(self, cluster: Regions, history: History) -> None:
        self._folder, self._cluster = history.folder, cluster
        self._acks = self._folder / "latest-acks.jsonl"
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        """Each start plays the trace from its beginning, so what is stored is sent again."""
        trace = self._folder / "fleet" / "trace.jsonl"
        command = [JIGSAW, "swarm", trace, "--cluster", self._cluster.folder, "--acks", self._acks]
        quick = os.environ | {"JAVA_TOOL_OPTIONS": "-XX:TieredStopAtLevel=1"}
        with (self._folder / "swarm.log").open("a") as log:
            self._process = subprocess.Popen(list(map(str, command)), stderr=log, env=quick)
        wait_until(
            lambda: self._acks.exists() and self._acks.stat().st_size, "an acknowledgement", 300
        )

    def await_end(self, patience_s: float) -> None:
        if self._process and self._process.wait(patience_s) != 0:
            raise RuntimeError(f"swarm exited {self._process.returncode}")

    def stop(self) -> None:
        if self._process:
            self._process.terminate()
            self._process.wait()
        if self._acks.exists():
            whole_lines = self._acks.read_text().rpartition("\n")[0]
            with (self._folder / "acks.jsonl").open("a") as acks:
                acks.write(whole_lines and whole_lines + "\n")
            self._acks.unlink()
