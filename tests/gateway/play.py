"""Plays a fleet through a broker and a gateway, and judges every verdict against the truth.

python3 -m tests.gateway.play FOLDER --robots 2000          # the load, with its waits and costs
python3 -m tests.gateway.play FOLDER --robots 96 --faults   # kills, losses and wrong clocks
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from .fleet import HARMFUL, HARMLESS, PROBES, WINDOW_MS, Pair, Robot, write_mission
from .rig import (
    BROKER_PORT,
    JIGSAW,
    Broker,
    Cluster,
    Json,
    Message,
    Program,
    Publisher,
    now_ms,
    wait_for,
)

Shown = list[tuple[float, Json]]
Times = dict[tuple[str, int], float]
Answers = dict[tuple[str, int], Json]

# After a lost connection, the robots send this much of the past again, as QoS 1 would.
RESEND_MS = 8000
MOST_LOGS_READ = 24


class Feed:
    """Everything that an operator has been shown, and when each Violation came."""

    def __init__(self, cluster: Cluster) -> None:
        command = [JIGSAW, "watch", "--json", "--rule", "jigsaw", "--cluster", str(cluster.path)]
        # Reading every record here would hold up both the robots and the timing.
        self.whole = Program(command, cluster.folder / "feed.jsonl").start()
        self.violations: list[tuple[float, bytes]] = []
        self.process = subprocess.Popen(
            [*command, "--answer", "violation"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        for line in self.process.stdout or ():
            self.violations.append((time.time() * 1000, line))

    def stop(self) -> None:
        self.process.kill()
        self.whole.stop()

    def records(self) -> list[Json]:
        return [json.loads(line) for line in self.whole.said().splitlines() if line[:1] == "{"]

    def timed_violations(self) -> Shown:
        return [(at_ms, json.loads(line)) for at_ms, line in self.violations]


def windows_of(record: Json, starts_ms: int) -> range:
    first, end = (datetime.fromisoformat(record[key]).timestamp() * 1000 for key in ("from", "to"))
    return range(int(first - starts_ms) // WINDOW_MS, int(end - starts_ms) // WINDOW_MS)


def publish(robots: list[Robot], rate: int, until_ms: int, resends: bool) -> None:
    """Each robot speaks `rate` times a second, and they take turns evenly."""
    publisher: Publisher | None = Publisher()
    recent: deque[tuple[int, list[Message]]] = deque()
    began_ms, steps = now_ms(), 0
    while (at_ms := now_ms()) < until_ms:
        due = (at_ms - began_ms) * rate * len(robots) // 1000
        messages = [m for n in range(steps, due) for m in robots[n % len(robots)].step(at_ms)]
        steps = due
        if resends:
            recent.append((at_ms, messages))
        try:
            if publisher is None:
                publisher = Publisher()
                # The gateway must have subscribed again, since the broker has lost its session.
                time.sleep(1.5)
                messages = [message for _, sent in recent for message in sent]
            publisher.send(messages)
            while recent and recent[0][0] < at_ms - RESEND_MS:
                recent.popleft()
        except OSError:
            publisher = None
        time.sleep(0.0005)


def strike(starts_ms: int, broker: Broker, gateway: Program, cluster: Cluster) -> None:
    steps: list[tuple[int, Callable[[], object]]] = [
        (12, gateway.stop),
        (15, gateway.start),
        (31, broker.stop),
        (33, broker.start),
        (44, lambda: cluster.kill_node("n1")),
        (46, lambda: gateway.process.send_signal(signal.SIGSTOP)),
        (49, lambda: gateway.process.send_signal(signal.SIGCONT)),
        (52, cluster.up),
        (62, lambda: gateway.stop(signal.SIGTERM)),
        (63, gateway.start),
    ]
    for at_s, step in steps:
        time.sleep(max(0, (starts_ms - now_ms()) / 1000 + at_s))
        step()


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_mib(program: Program) -> int:
    status = Path(f"/proc/{program.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def final_answers(cluster: Cluster, starts_ms: int) -> Answers:
    return {
        (record["place"], window): record
        for record in cluster.records("verdicts", "--rule", "jigsaw")
        for window in windows_of(record, starts_ms)
    }


def judge(
    pairs: list[Pair], final: Answers, shown: list[Json], starts_ms: int, windows: int
) -> tuple[list[str], Counter[tuple[str, str]]]:
    """Returns what is wrong, and how each kind of pair has fared."""
    wrong = []
    tally: Counter[tuple[str, str]] = Counter()
    ever_clear = {
        (record["place"], window)
        for record in shown
        if record["answer"] == "clear"
        for window in windows_of(record, starts_ms)
    }
    if not ever_clear:
        wrong.append("the feed showed no Clear")
    for pair in pairs:
        for window in range(windows):
            record = final[pair.site, window]
            answer, where = record["answer"], f"{pair.site} ({pair.trouble}), window {window}"
            tally[pair.trouble, answer] += 1
            broken = window in pair.breaches
            lingers = window - 1 in pair.breaches
            if broken and (answer == "clear" or (pair.site, window) in ever_clear):
                wrong.append(f"FALSE CLEAR at {where}")
            elif answer == "violation" and not broken and not lingers:
                wrong.append(f"FALSE VIOLATION at {where}")
            elif pair.trouble in HARMLESS and answer == "unknown" and not lingers:
                wrong.append(f"undecided at {where}: {record['missing']}")
    return wrong, tally


def counted_twice(cluster: Cluster, pairs: list[Pair]) -> list[str]:
    wrong = []
    for pair in pairs[:MOST_LOGS_READ]:
        robot = pair.robots[1]
        events = cluster.records("evidence", "--agent", robot.name)
        collects = [e for e in (e.get("record", e) for e in events) if e["type"] == "collect"]
        if len(collects) > robot.actions or (
            pair.trouble in HARMLESS and len(collects) != robot.actions
        ):
            wrong.append(f"{robot.name} acted {robot.actions} times; its log has {len(collects)}")
    return wrong


def listen_to_probes(folder: Path) -> Program:
    words = ["-h", "127.0.0.1", "-p", BROKER_PORT, "-t", PROBES, "-F", "%U %p"]
    return Program(["mosquitto_sub", *words], folder / "probes.log").start()


def delivered_ms(probes: Program) -> Times:
    lines = (line.split() for line in probes.said().splitlines())
    return {(site, int(window)): float(at_s) * 1000 for at_s, site, window in lines}


def waits_ms(began: Times, shown: Shown, starts_ms: int) -> list[float]:
    first: Times = {}
    for at_ms, record in shown:
        if record["answer"] == "violation":
            first.setdefault((record["place"], windows_of(record, starts_ms)[0]), at_ms)
    return sorted(first[breach] - at_ms for breach, at_ms in began.items() if breach in first)


def describe(waits: list[float]) -> str:
    median, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
    return f"{len(waits)} breaches: median {median:.1f} ms, p99 {p99:.1f}, worst {waits[-1]:.1f}"


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="a new folder for the run")
    parser.add_argument("--robots", type=int, default=2000)
    parser.add_argument("--rate", type=int, default=20, help="messages a second from each robot")
    parser.add_argument("--seconds", type=int, default=90, help="the mission's length")
    parser.add_argument("--lead", type=int, default=40, help="seconds until the mission starts")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", action="store_true")
    for part in ("node", "gateway", "broker"):
        parser.add_argument(f"--{part}-cpus", default="", help="as taskset takes them")
    return parser.parse_args()


def main() -> int:
    options = parse()
    # The thread that times the feed must not wait long for the one that publishes.
    sys.setswitchinterval(0.0002)
    folder = options.folder.resolve()
    folder.mkdir(parents=True)
    subprocess.run([JIGSAW, "--version"], check=True)
    starts_ms = (now_ms() // WINDOW_MS + 1 + options.lead * 1000 // WINDOW_MS) * WINDOW_MS
    windows = options.seconds * 1000 // WINDOW_MS
    troubles = HARMLESS + HARMFUL if options.faults else ("none",)
    pairs = [
        Pair(index, troubles[index % len(troubles)], starts_ms, windows, options.seed)
        for index in range(options.robots // 2)
    ]
    write_mission(folder, pairs, starts_ms, windows)
    broker = Broker(folder, cpus=options.broker_cpus)
    cluster = Cluster(folder, options.node_cpus)
    gateway = cluster.gateway(cpus=options.gateway_cpus)
    feed, probes = None, None
    try:
        broker.start()
        cluster.up()
        gateway.start()
        feed = Feed(cluster)
        probes = None if options.faults else listen_to_probes(folder)
        wait_for("the gateway", lambda: "Listening" in gateway.said())
        assert now_ms() < starts_ms - 2000, "the start took too long; raise --lead"
        if options.faults:
            faults = (starts_ms, broker, gateway, cluster)
            threading.Thread(target=strike, args=faults, daemon=True).start()
        nodes = [cluster.pid_of(name) for name in ("n1", "n2", "n3")]
        # Faults replace the processes, so their CPU is counted only without.
        pids = [] if options.faults else [gateway.process.pid, broker.process.pid, *nodes]
        used: list[float] = []
        threading.Timer(
            (starts_ms - now_ms()) / 1000, lambda: used.extend(map(cpu_seconds, pids))
        ).start()
        robots = [robot for pair in pairs for robot in pair.robots]
        ends_ms = starts_ms + windows * WINDOW_MS
        # A robot whose messages are delayed needs this long to deliver its last.
        publish(
            robots, options.rate, ends_ms + (14_000 if options.faults else 1000), options.faults
        )
        cores = [
            (cpu_seconds(pid) - before) * 1000 / (now_ms() - starts_ms)
            for pid, before in zip(pids, used, strict=True)
        ]
        time.sleep(6)
        shown = feed.records()
        wrong, tally = judge(pairs, final_answers(cluster, starts_ms), shown, starts_ms, windows)
        wrong += counted_twice(cluster, pairs)
        limits = cluster.records("verdicts", "--rule", "limits")
        wrong += [f"{r['place']} broke its limits" for r in limits if r["answer"] == "violation"]
        print(*(f"{t:14} {answer:15} {n}" for (t, answer), n in sorted(tally.items())), sep="\n")
        published: Times = {
            (pair.site, window): at_ms for pair in pairs for window, at_ms in pair.breaches.items()
        }
        waits = waits_ms(published, feed.timed_violations(), starts_ms)
        figures = []
        if not waits:
            wrong.append("the feed showed no Violation")
        elif probes:
            delivered = waits_ms(delivered_ms(probes), feed.timed_violations(), starts_ms)
            figures += [
                f"from publishing to the operator, {describe(waits)}",
                f"from the broker's delivery, {describe(delivered)}",
            ]
        if probes:
            figures += [
                f"gateway: {cores[0]:.2f} cores, {peak_mib(gateway)} MiB at most",
                f"broker: {cores[1]:.2f} of its one core; nodes: {sum(cores[2:]):.2f} cores",
            ]
    finally:
        if feed:
            feed.stop()
        if probes:
            probes.stop()
        gateway.stop()
        broker.stop()
        cluster.down()
    if wrong:
        said = gateway.said().splitlines()[-4:]
        print(*wrong[:12], "The gateway's last words:", *said, sep="\n")
    print(*figures, f"{len(wrong)} wrong" if wrong else "Every verdict is right.", sep="\n")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
