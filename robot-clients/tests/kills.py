"""Kills Python and C robots that record first, and their agents, at random on a real cluster.

Each robot has three programs. Its camera and its navigation record first, and are killed. Its radio
reports afterwards, so it must lose nothing to its agent's crashes, and is itself spared. It passes
if each action that was done is stored once, at its time, and no action is in doubt. Two doubts
are allowed: before the radio's first start, which it lifts, and from an action in which both the
camera and its agent were killed.
"""

import argparse
import itertools
import random
import signal
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from program import DRIVERS, DiedError, Program, now_ms, wait_until
from rig import WINDOW_MS, Agent, Cluster, Json, doubts_actions

TOLERANCE_MS = 250
DOUBLE_KILL_MS = 500
CLEAR = "clear", "complete"
JOBS = {
    "camera": ("collect:imagery", "act", "collect"),
    "navigation": ("position", "record", "position"),
    "radio": ("emit", "record", "emit"),
}


def ms_of(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


class Robot:
    def __init__(self, cluster: Cluster, language: str, seed: int) -> None:
        self.cluster, self.name = cluster, language
        self.agent = Agent(cluster, language)
        self.random = random.Random(f"{seed} {language}")
        self.programs: dict[str, Program] = {}
        self.done: dict[str, int] = {}  # When each of the camera's actions happened.
        self.kept: list[str] = []  # What `record` has confirmed.
        self.kills: Counter[str] = Counter()
        self.kills_ms: dict[str, list[int]] = defaultdict(list)
        self.started_ms = 0  # By then each program has made its file.
        self.calm = threading.Event()

    def run(self, seconds: float) -> None:
        with ThreadPoolExecutor(len(JOBS)) as pool:
            jobs = [pool.submit(self.work, job) for job in JOBS]
            try:
                wait_until(lambda: len(self.programs) == len(JOBS), "the programs")
                self.started_ms = now_ms()
                self.agent.start()
                self.await_action()
                until = time.monotonic() + seconds
                while time.monotonic() < until:
                    self.round_of_kills()
            finally:
                self.calm.set()
        for job in jobs:
            job.result()

    def await_action(self) -> None:
        count = len(self.done)
        wait_until(lambda: len(self.done) > count, f"{self.name}'s next action")

    def round_of_kills(self) -> None:
        """Programs die while the agent runs, and also while it is away or starting."""
        victims = ["agent", "camera", "navigation", self.random.choice(["camera", "navigation"])]
        for victim in self.random.sample(victims, len(victims)):
            time.sleep(self.random.uniform(0, 1.5))
            self.kills[victim] += 1
            self.kills_ms[victim].append(now_ms())
            if victim != "agent":
                self.programs[victim].process.kill()
                continue
            assert self.agent.process and self.agent.process.poll() is None, "the agent has exited"
            if self.kills[victim] % 2:
                # An agent that hangs first dies with lines in flight.
                self.agent.process.send_signal(signal.SIGSTOP)
                time.sleep(self.random.uniform(0.3, 1))
            self.agent.kill()
            time.sleep(self.random.choice([0, 0, 0.5, 4]))
            self.agent.start()
        self.await_action()

    def work(self, job: str) -> None:
        concerns, call, type = JOBS[job]
        notes = (f"{job} {number}" for number in itertools.count())
        while True:
            program = Program(DRIVERS[self.name], self.agent.places, job, concerns, job != "radio")
            assert program.opened
            if job == "radio":
                program.do("recover")
            self.programs[job] = program
            try:
                while not self.calm.is_set():
                    note = next(notes)
                    ok = program.report(call, type, note, self.cluster.homes[self.name])
                    self.done |= program.done
                    program.done.clear()
                    if call == "record":
                        assert ok, f"{note} was not kept"
                        self.kept.append(note)
                    program.do("idle", 50)
                return
            except DiedError as death:
                self.done |= program.done
                assert death.args == (-signal.SIGKILL,), f"{job} has exited with {death}"
                program.kill()

    def judge(self) -> list[str]:
        """Lets the log pass the last window of the run, and returns what is wrong with it."""
        ended_ms = now_ms()
        while now_ms() < ended_ms + 2 * WINDOW_MS:
            for program in self.programs.values():
                program.do("idle", 50)
        assert self.programs["navigation"].report(
            "record", "position", "last", self.cluster.homes[self.name]
        )
        for job in "navigation", "radio", "camera":
            self.programs[job].flush()
            self.programs[job].do("alive")
            self.programs[job].flush()
            self.programs[job].close()
        log = self.cluster.evidence_through(self.name, "last")
        excused = [event for event in log if self.is_of_double_kill(event)]
        return self.faults_of(log) or self.unclear_windows(ended_ms, excused)

    def is_of_double_kill(self, event: Json) -> bool:
        return doubts_actions(event) and all(
            any(abs(ms - event["t"]) <= DOUBLE_KILL_MS for ms in self.kills_ms[victim])
            for victim in ("camera", "agent")
        )

    def is_needless_doubt(self, event: Json) -> bool:
        is_of_start = event.get("concerns") == ["emit"] and event["until"] <= self.started_ms + 100
        return doubts_actions(event) and not is_of_start and not self.is_of_double_kill(event)

    def faults_of(self, log: list[Json]) -> list[str]:
        stored = Counter(event["note"] for event in log if "note" in event)
        stamps = {event["note"]: event["t"] for event in log if "note" in event}
        faults = [f"lost: {note}" for note in [*self.done, *self.kept] if note not in stored]
        faults += [f"stored {count} times: {note}" for note, count in stored.items() if count > 1]
        faults += [f"in doubt: {event}" for event in log if self.is_needless_doubt(event)]
        lags = {note: at - stamps[note] for note, at in self.done.items() if note in stamps}
        faults += [f"{ms} ms off: {note}" for note, ms in lags.items() if abs(ms) > TOLERANCE_MS]
        undone = sum(note.startswith("camera") and note not in self.done for note in stored)
        print(
            f"{self.name}: killed {dict(self.kills)}; {len(self.done)} actions recorded first, at "
            f"most {max(lags.values(), default=0)} ms before; {len(self.kept)} other events; "
            f"{undone} recorded and not done"
        )
        return faults

    def unclear_windows(self, until_ms: int, excused: list[Json]) -> list[str]:
        """Nobody collects the rule's other kind, so only doubt can keep the site from Clear."""
        unclear: list[Json] = []

        def is_settled() -> bool:
            verdicts = self.cluster.query("verdicts", "--place", self.name, "--to", until_ms)
            assert verdicts
            unclear[:] = [v for v in verdicts if (v["answer"], v["evidence"]) != CLEAR]
            return all(verdict["evidence"] != "incomplete" for verdict in unclear)

        wait_until(is_settled, f"{self.name}'s verdicts")

        def is_excused(verdict: Json) -> bool:
            from_ms, to_ms = (ms_of(verdict[end]) for end in ("from", "to"))
            return verdict["answer"] == "unknown" and any(
                blind["t"] - 2 * WINDOW_MS <= from_ms and to_ms <= blind["until"] + 3 * WINDOW_MS
                for blind in excused
            )

        return [f"not Clear: {verdict}" for verdict in unclear if not is_excused(verdict)]

    def stop(self) -> None:
        self.agent.kill()
        for program in self.programs.values():
            program.kill()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--port", type=int, help="the cluster's first port; by default a free one")
    parser.add_argument("--folder", type=Path, help="a new folder in which to leave everything")
    parser.add_argument("--expect-loss", action="store_true", help="pass only if both lose lines")
    args = parser.parse_args()
    print(f"seed {args.seed}", flush=True)
    with tempfile.TemporaryDirectory(prefix="jigsaw-kills.") as scratch:
        if args.folder:
            args.folder.mkdir()
        cluster = Cluster(args.folder or Path(scratch), list(DRIVERS))
        robots = [Robot(cluster, language, args.seed) for language in DRIVERS]

        def play(robot: Robot) -> list[str]:
            try:
                robot.run(args.seconds)
                return robot.judge()
            finally:
                robot.stop()

        with cluster.running(args.port), ThreadPoolExecutor(len(robots)) as pool:
            outcomes = list(pool.map(play, robots))
    for robot, faults in zip(robots, outcomes, strict=True):
        print(f"{robot.name}: {len(faults)} faults", *faults[:10], sep="\n  ")
    if args.expect_loss:
        passed = all(any(fault.startswith("lost") for fault in faults) for faults in outcomes)
    else:
        passed = not any(outcomes)
    print("As expected." if passed else "FAILED: kills")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
