"""Plays a load into a cluster under faults, and writes down all that its clients are told."""

import json
import os
import random
import re
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event, Timer
from urllib.parse import urlencode

from .cluster import JIGSAW, Cluster, now_ms, wait_until
from .fleet import epoch_ms
from .logs import Json
from .scripts import SCRIPTS

WINDOW_MS = 10_000
FIRST_FAULT_MS = 15_000
RESUME_EVERY_S = 7
DRAIN_S = 8
MISHAPS = OSError, RuntimeError, subprocess.SubprocessError


def record(history: Path, workload: list[str], script: str, cluster: Cluster) -> None:
    history.mkdir(parents=True)
    fleet = history / "fleet"
    subprocess.run([JIGSAW, "generate", fleet, "--preset", "standard", *workload], check=True)
    live_from = epoch_ms(json.loads((fleet / "workload.json").read_text())["live_from"])
    if script == "upgrade" and not _has_tolerance(cluster.jigsaw):
        _drop_tolerance(fleet)
    if script == "retention":
        _shorten_lookback(fleet)
    run: Json = {"script": script, "live_from": live_from, "faults": cluster.faults, "errors": []}
    run["revocations"] = cluster.revocations
    try:
        cluster.create()
        clients = Clients(history, cluster)
        with ThreadPoolExecutor(4) as pool:
            readers = [
                pool.submit(clients.follow, "steady", None),
                pool.submit(clients.follow, "resumed", RESUME_EVERY_S),
                pool.submit(clients.poll_verdicts),
                pool.submit(clients.poll_evidence),
            ]
            try:
                _play(history, cluster, live_from, script, run["errors"])
            except MISHAPS as error:
                run["errors"].append(str(error))
            finally:
                clients.done.set()
        run["load"] = os.getloadavg()[1] / len(os.sched_getaffinity(0))
        run["errors"] += [repr(reader.exception()) for reader in readers if reader.exception()]
        clients.read_everything()
    finally:
        (history / "run.json").write_text(json.dumps(run))
        cluster.down()


def _has_tolerance(release: Path) -> bool:
    version = subprocess.check_output([release, "--version"], text=True).split()[-1]
    return not version.startswith(("0.1.", "0.2."))


def _drop_tolerance(fleet: Path) -> None:
    """An old release refuses the key, and its missions are judged as recorded."""
    mission = fleet / "mission.yaml"
    mission.write_text(re.sub(r"tolerance:\n(  .*\n)+", "", mission.read_text()))


def _shorten_lookback(fleet: Path) -> None:
    """Nothing could expire within six hours. The planted collections rely on those."""
    mission, planted = fleet / "mission.yaml", fleet / "planted.jsonl"
    mission.write_text(mission.read_text().replace("within: 6h", "within: 30s"))
    tasks = planted.read_text().splitlines(keepends=True)
    planted.write_text("".join(task for task in tasks if json.loads(task)["rule"] != "jigsaw"))


def _play(history: Path, cluster: Cluster, live_from: int, script: str, errors: list[str]) -> None:
    """The load goes on after a script has failed, or the events left unsent would read as lost."""
    trace, acks = history / "fleet" / "trace.jsonl", history / "acks.jsonl"
    command = [cluster.jigsaw, "swarm", trace, "--cluster", cluster.folder, "--acks", acks]
    with (history / "swarm.log").open("w") as log:
        swarm = subprocess.Popen([str(word) for word in command], stderr=log)
    try:
        time.sleep(max(0, live_from + FIRST_FAULT_MS - now_ms()) / 1000)
        try:
            SCRIPTS[script](cluster)
        except MISHAPS as error:
            errors.append(str(error))
        if swarm.wait(timeout=300) != 0:
            raise RuntimeError(f"swarm exited {swarm.returncode}")
    finally:
        swarm.terminate()
    wait_until(lambda: not _awaited(cluster.await_health()), "the last verdicts")
    time.sleep(DRAIN_S)


def _awaited(status: Json) -> bool:
    return any(m["cause"] != "too_close" for b in status["blockers"] for m in b["missing"])


class Clients:
    def __init__(self, history: Path, cluster: Cluster) -> None:
        self.done = Event()
        self._history = history
        self._cluster = cluster
        self._heard: dict[str, float] = {}

    def follow(self, name: str, resume_every_s: int | None) -> None:
        """Stamps each record of the feed. It may kill the reader and resume from its cursor."""
        start = ["--from-start"]
        with (self._history / f"feed-{name}.jsonl").open("w") as out:
            while True:
                is_last = resume_every_s is None or self.done.is_set()
                command = self._cluster.command("watch", *start)
                with subprocess.Popen(
                    command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
                ) as watch:
                    ender = Timer(resume_every_s or DRAIN_S, self._end, (name, watch, is_last))
                    ender.start()
                    last = ""
                    for line in watch.stdout or ():
                        if line.endswith("\n"):
                            out.write(f'{{"shown":{now_ms()},{line[1:]}')
                            last = line
                            self._heard[name] = time.monotonic()
                    ender.join()
                if last:
                    start = ["--cursor", json.loads(last)["cursor"]]
                if is_last:
                    return

    def _end(self, name: str, watch: "subprocess.Popen[str]", is_last: bool) -> None:
        """A feed has no end, so the last reader goes on until it has been quiet for a while."""
        if is_last:
            self.done.wait()
            heard = None
            while heard != (heard := self._heard.get(name, 0)):
                time.sleep(DRAIN_S)
        watch.kill()

    def poll_verdicts(self) -> None:
        for node in self._nodes_in_turn():
            to = now_ms() // WINDOW_MS * WINDOW_MS
            self._ask(node, "polls.jsonl", {"to": to}, "verdicts")

    def poll_evidence(self) -> None:
        rows = (self._history / "fleet" / "roster.csv").read_text().splitlines()[1:]
        chance = random.Random(0)
        for node in self._nodes_in_turn():
            self._ask(
                node, "lookups.jsonl", {"agent": chance.choice(rows).split(",")[0]}, "evidence"
            )

    def _nodes_in_turn(self) -> Iterator[str]:
        """Also one that is cut off, or has only just started. It rests as long as it was busy."""
        while not self.done.is_set():
            began = time.monotonic()
            yield from list(self._cluster.members)
            self.done.wait(max(1.5, min(5, time.monotonic() - began)))

    def read_everything(self) -> None:
        with (self._history / "audit.jsonl").open("w") as out:
            subprocess.run(self._cluster.command("audit"), stdout=out)
        began = now_ms()
        answer = subprocess.run(self._cluster.command("verdicts"), capture_output=True, text=True)
        self._note("final.jsonl", {}, began, answer.returncode, answer.stdout.splitlines())
        with (self._history / "evidence.jsonl").open("w") as out:
            evidence = subprocess.Popen(self._cluster.command("evidence"), stdout=out)
        self.follow("replayed", None)
        evidence.wait()

    def _ask(self, node: str, file: str, question: Json, route: str) -> None:
        """An answer that is not whole gets the exit code that the commands give it."""
        began = now_ms()
        lines, is_whole = self._cluster.api(node).stream(f"{route}?{urlencode(question)}")
        self._note(file, question | {"node": node}, began, 0 if is_whole else 4, lines)

    def _note(self, file: str, question: Json, began: int, exit: int, lines: list[str]) -> None:
        head = json.dumps(question | {"began": began, "shown": now_ms(), "exit": exit})
        with (self._history / file).open("a") as out:
            out.write(f'{head[:-1]},"lines":[{",".join(lines)}]}}\n')
