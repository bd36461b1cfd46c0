"""What the Python client, the C client and the Java library must all do, on a real cluster.

Each case has a robot of its own for each of them, and is judged by what the cluster has stored.
"""

import argparse
import contextlib
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from program import DRIVERS, DiedError, Program, now_ms, wait_until
from rig import Agent, Cluster, Json, doubts_actions, java_and_jars

TEXT = 'a "quote", a \\, a\nnew line, ","type":"off, żółw 🐢'
SLACK_MS = 100


class Robot:
    program: Program

    def __init__(self, cluster: Cluster, name: str, driver: list[str], embeds_agent: bool) -> None:
        self.cluster, self.name, self.driver = cluster, name, driver
        self.home = cluster.homes[name]
        self.agent = None if embeds_agent else Agent(cluster, name)

    def start(self, first: bool = False, idle_ms: int = 0, by_act: bool = False) -> None:
        """`by_act`: the Java program records first by the library's `act`, not by numbers."""
        if self.agent and not self.agent.process:
            self.agent.start()
        places = self.agent.places if self.agent else [self.cluster.folder, self.spool()]
        concerns = "library" if by_act and not self.agent else "position collect emit"
        self.program = Program(self.driver, places, self.name, concerns, first)
        self.program.flush()
        if idle_ms:
            self.program.do("idle", idle_ms)
        self.record("position", "start")
        self.program.flush()

    def spool(self) -> Path:
        return self.cluster.work / f"{self.name}.spool"

    def record(self, type: str, note: str, t: int = 0) -> None:
        assert self.program.report("record", type, note, self.home, t)

    def kill_within_an_action(self, after_s: float, agent_too: bool = False) -> int:
        """Returns a time at which the action's function still ran."""

        def act() -> None:
            with contextlib.suppress(DiedError):
                while not self.program.report("act", "collect", "slow", self.home, delay_ms=60_000):
                    began.append(time.monotonic())

        began = [time.monotonic()]
        with ThreadPoolExecutor(1) as pool:
            pool.submit(act)
            wait_until(lambda: time.monotonic() > began[-1] + after_s, "an action")
            if agent_too and self.agent:
                self.agent.kill()
                self.agent.process = None
            ran_ms = now_ms()
            self.program.process.kill()
        return ran_ms

    def act(self, name: str) -> str:
        """Tries until the action is done, and returns the note of that attempt."""
        notes = (f"{name} {attempt}" for attempt in range(1000))
        wait_until(lambda: self.program.report("act", "collect", next(notes), self.home), name)
        return list(self.program.done)[-1]

    def log(self) -> list[Json]:
        self.program.do("idle", 300)
        self.record("position", "last")
        self.program.flush()
        return self.cluster.evidence_through(self.name, "last")

    def stop(self) -> None:
        if hasattr(self, "program"):
            self.program.kill()
        if self.agent:
            self.agent.kill()


def only(log: list[Json], note: str) -> Json:
    found = [event for event in log if event.get("note") == note]
    assert len(found) == 1, f"{note!r} is stored {len(found)} times in {log[-10:]}"
    return found[0]


def doubts_since(log: list[Json], time_ms: int) -> list[Json]:
    """The time before a first start is in doubt, unless a numbered source records first."""
    return [event for event in log if doubts_actions(event) and event["until"] > time_ms]


def covers(events: list[Json], start: str, time_ms: int) -> bool:
    return any(event[start] <= time_ms <= event["until"] for event in events)


def stores_each_event_as_given(robot: Robot) -> None:
    robot.start()
    began_ms = now_ms()
    robot.record("collect", TEXT)
    robot.record("emit", "second")
    ended_ms = now_ms()
    robot.program.do("idle", 1500)
    robot.record("collect", "late", t=ended_ms)
    assert robot.program.report("record", "position", "no fix", at=(float("nan"), 0))
    log = robot.log()
    first, second = only(log, TEXT), only(log, "second")
    assert (first["type"], first["kind"], first["lat"], first["lon"]) == (
        "collect",
        "imagery",
        *robot.home,
    )
    assert (second["amount"], second["seq"]) == (7, first["seq"] + 1)
    assert began_ms - SLACK_MS <= first["t"] <= second["t"] <= ended_ms + SLACK_MS
    assert abs(only(log, "late")["t"] - ended_ms) <= SLACK_MS
    assert "lat" not in only(log, "no fix")
    assert any(event.get("still") and event["t"] > ended_ms for event in log), "alive was not said"
    assert not doubts_since(log, began_ms)


def an_event_that_is_refused_is_doubt(robot: Robot) -> None:
    robot.start()
    robot.program.do("idle", 300)
    for type, t in ("Emit", 0), ("emit", now_ms() + 3_600_000):
        robot.program.report("record", type, "refused", robot.home, t)
    refused_ms = now_ms()
    log = robot.log()
    assert all(event.get("note") != "refused" for event in log)
    assert doubts_since(log, refused_ms - 300)


def a_crash_is_doubt_until_recovered(robot: Robot) -> None:
    robot.start()
    before_ms = now_ms()
    robot.program.do("idle", 300)
    robot.program.kill()
    missed_ms = now_ms()
    robot.start()
    robot.record("collect", "missed", t=missed_ms)
    if robot.agent:
        robot.program.report("note", "collect", "missed", robot.home, missed_ms)
        robot.program.do("recover")
    else:
        robot.program.do("recovered", before_ms, now_ms())
    log = robot.log()
    only(log, "missed")
    assert covers(doubts_since(log, before_ms), "t", missed_ms)
    assert covers([event for event in log if event["type"] == "recovered"], "from", missed_ms)


def a_whole_log_is_stored_once_and_lifts_the_doubt(robot: Robot) -> None:
    robot.start()
    robot.program.do("idle", 300)
    kept_ms = now_ms()
    robot.record("collect", "twin", t=kept_ms)
    robot.program.kill()
    own_log = [("overtaken", kept_ms - 5), ("twin", kept_ms), ("twin", kept_ms), ("dead", now_ms())]
    robot.start()
    robot.program.flush()
    for note, t_ms in own_log:
        robot.program.report("note", "collect", note, robot.home, t_ms)
    robot.program.do("recover")
    log = robot.log()
    notes = [event["note"] for event in log if event["type"] == "collect"]
    assert sorted(notes) == sorted(note for note, _ in own_log)
    lifts = [event for event in log if event["type"] == "recovered"]
    doubts = doubts_since(log, kept_ms - 100)
    assert doubts
    assert all(covers(lifts, "from", doubt[end]) for doubt in doubts for end in ("t", "until"))


def a_crash_raises_no_doubt_if_it_records_first(robot: Robot) -> None:
    done: dict[str, int] = {}
    for run in "first", "second":
        robot.start(first=True)
        robot.act(run)
        done |= robot.program.done
        robot.program.kill()
    robot.start(first=True)
    log = robot.log()
    assert len(done) == 2
    assert all(abs(only(log, note)["t"] - at_ms) <= 250 for note, at_ms in done.items())
    assert not doubts_since(log, 0)


def a_kill_after_act_has_returned_raises_no_doubt(robot: Robot) -> None:
    robot.start(first=True, by_act=True)
    robot.program.do("idle", 300)
    began_ms = now_ms()
    robot.act("done")
    robot.program.kill()
    time.sleep(1)
    robot.start(first=True, by_act=True)
    assert not doubts_since(robot.log(), began_ms)


def an_overrun_that_a_kill_ends_is_doubt(robot: Robot, agent_too: bool = False) -> None:
    robot.start(first=True, by_act=True)
    ran_ms = robot.kill_within_an_action(3, agent_too)
    robot.start(first=True, by_act=True)
    back_ms = now_ms()
    log = robot.log()
    assert all(covers(doubts_since(log, 0), "t", ran_ms - ago_ms) for ago_ms in (SLACK_MS, 2500))
    assert not doubts_since(log, back_ms + SLACK_MS)
    assert not any(event["type"] == "recovered" for event in log)


def so_is_one_that_its_agent_did_not_see_end(robot: Robot) -> None:
    an_overrun_that_a_kill_ends_is_doubt(robot, agent_too=True)


def the_time_before_a_first_start_is_doubt_until_recovered(robot: Robot) -> None:
    before_ms = now_ms() - SLACK_MS
    robot.start()
    robot.program.do("recover")
    log = robot.log()
    assert covers(doubts_since(log, 0), "t", before_ms)
    assert covers([event for event in log if event["type"] == "recovered"], "from", before_ms)


def a_lost_folder_is_doubt_that_a_first_start_does_not_lift(robot: Robot) -> None:
    assert robot.agent
    robot.start()
    robot.program.kill()
    time.sleep(1)
    lost_ms = now_ms() - 500
    shutil.rmtree(robot.agent.places[1])
    robot.start()
    robot.program.do("recover")
    log = robot.log()
    assert covers(doubts_since(log, 0), "t", lost_ms)
    assert not any(event["type"] == "recovered" for event in log)


def a_new_run_repeats_no_fix_of_the_last(robot: Robot) -> None:
    robot.start(first=True)
    robot.program.kill()
    crashed_ms = now_ms()
    robot.start(first=True, idle_ms=2000)
    log = robot.log()
    fixed_ms = max(event["t"] for event in log if event.get("note") == "start")
    repeated = [event["t"] for event in log if event.get("still")]
    assert not any(crashed_ms + SLACK_MS < t < fixed_ms for t in repeated)


def a_crash_of_the_agent_loses_nothing(robot: Robot) -> None:
    assert robot.agent
    robot.start()
    began_ms = now_ms()
    notes = [f"event {number}" for number in range(600)]
    for number, note in enumerate(notes):
        robot.record("emit", note)
        if number == 100:
            robot.agent.kill()
        elif number == 500:
            robot.program.close()
            robot.program = Program(robot.driver, robot.agent.places, robot.name)
    robot.agent.start()
    robot.program.flush()
    log = robot.log()
    assert [event["note"] for event in log if event["type"] == "emit"] == notes
    assert not doubts_since(log, began_ms)


SHARED: list[Callable[[Robot], None]] = [
    a_crash_raises_no_doubt_if_it_records_first,
    a_kill_after_act_has_returned_raises_no_doubt,
    an_overrun_that_a_kill_ends_is_doubt,
    a_crash_is_doubt_until_recovered,
    a_new_run_repeats_no_fix_of_the_last,
    stores_each_event_as_given,
    an_event_that_is_refused_is_doubt,
]
# The library's agent cannot crash without its program.
ON_A_SOCKET: list[Callable[[Robot], None]] = [
    a_crash_of_the_agent_loses_nothing,
    so_is_one_that_its_agent_did_not_see_end,
    the_time_before_a_first_start_is_doubt_until_recovered,
    a_lost_folder_is_doubt_that_a_first_start_does_not_lift,
    a_whole_log_is_stored_once_and_lifts_the_doubt,
]


def java_driver(folder: Path) -> list[str]:
    programs, jars = java_and_jars()
    source = Path(__file__).parent / "drivers" / "Driver.java"
    subprocess.run([programs / "javac", "-cp", jars, "-d", folder, source], check=True)
    options = "--enable-native-access=ALL-UNNAMED", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"
    return [str(programs / "java"), *options, "-cp", f"{folder}:{jars}", "Driver"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, help="the cluster's first port; by default a free one")
    args = parser.parse_args()
    plays = [(language, case) for case in SHARED for language in [*DRIVERS, "java"]]
    plays += [(language, case) for case in ON_A_SOCKET for language in DRIVERS]
    with tempfile.TemporaryDirectory(prefix="jigsaw-conformance.") as scratch:
        drivers = DRIVERS | {"java": java_driver(Path(scratch))}
        cluster = Cluster(Path(scratch), [f"r-{number}" for number in range(len(plays))])

        def passes(number: int) -> bool:
            language, case = plays[number]
            robot = Robot(cluster, f"r-{number}", drivers[language], language == "java")
            try:
                case(robot)
                print(f"passed: {language} {case.__name__}", flush=True)
                return True
            except Exception:
                print(f"FAILED: {language} {case.__name__}\n{traceback.format_exc()}", flush=True)
                return False
            finally:
                robot.stop()

        with cluster.running(args.port), ThreadPoolExecutor(3) as pool:
            outcomes = list(pool.map(passes, range(len(plays))))
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
