"""Seeded lives of a program that crashes and calls `recover` by the manual, against what it did."""

import argparse
import collections
import contextlib
import json
import random
import socketserver
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from program import DRIVERS, Program, now_ms

RUNS = 8


class Action(NamedTuple):
    note: str
    t_ms: int


class Agent(socketserver.ThreadingUnixStreamServer):
    """Keeps one line of each number, as a real one does."""

    daemon_threads = True  # A failed life leaves its program connected.

    def __init__(self, path: Path) -> None:
        lines: dict[int, dict[str, Any]] = {}
        self.lines = lines

        class Connection(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(OSError):
                    for line in map(json.loads, self.rfile):
                        if line["type"] != "alive":
                            lines.setdefault(line["source_seq"], line)
                        self.wfile.write(b'{"recorded":true}\n')

        super().__init__(str(path), Connection)
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()


class Life:
    def __init__(self, seed: int, work: Path) -> None:
        self.random = random.Random(seed)
        self.places = [work / "s", work / "kept"]
        self.gives_times = self.random.random() < 0.7
        self.keeps_old_log = self.random.random() < 0.3
        self.done: list[Action] = []
        self.own_log: list[Action] = []
        self.unrecorded: list[Action] = []
        self.vouched: set[Action] = set()
        self.reached: collections.Counter[str] = collections.Counter()

    def start(self) -> Program:
        time.sleep(0.003)
        program = Program(DRIVERS[self.random.choice(list(DRIVERS))], self.places)
        if program.ask("crashed") == "0" and not self.keeps_old_log:
            self.own_log = []
        for action in self.own_log:
            program.report("note", "emit", action.note, t=action.t_ms)
        self.unrecorded = []
        return program

    def work(self, program: Program) -> None:
        for _ in range(self.random.randrange(7)):
            time.sleep(0.005)
            step = self.random.choice(["act", "act", "twins", "delay", "blind", "recover"])
            if step == "recover":
                self.recover(program)
            elif step == "blind" and self.random.random() < 0.3:
                program.report("record", "blind", "b", until=now_ms() + 1)
            elif step != "blind":
                self.act(program, 2 if step == "twins" else 1)
            if step in ("act", "twins"):
                self.record(program, self.unrecorded.pop())
        if self.random.random() < 0.6:
            self.reached["lost action"] += len(self.unrecorded)
            program.kill()
        else:
            while self.unrecorded:
                self.record(program, self.unrecorded.pop())
            program.close()

    def act(self, program: Program, count: int) -> None:
        t_ms = now_ms()
        for _ in range(count):
            action = Action(str(len(self.done)), t_ms)
            for actions in self.done, self.own_log, self.unrecorded:
                actions.append(action)
            program.report("note", "emit", action.note, t=t_ms)

    def record(self, program: Program, action: Action) -> None:
        dated = self.gives_times or self.random.random() < 0.7
        assert program.report("record", "emit", action.note, t=action.t_ms * dated)

    def recover(self, program: Program) -> None:
        program.flush()
        crashed = program.ask("crashed") != "0"
        believed = program.ask("recover") == "ok"
        assert believed or self.unrecorded or not self.gives_times, "an honest log is refused"
        if crashed:
            self.reached["recovery" if believed else "refusal"] += 1
            self.vouched.update(self.done if believed else [])

    def check(self, lines: list[dict[str, Any]]) -> None:
        stored = collections.Counter(line["note"] for line in lines if line["type"] == "emit")
        for action in self.done:
            assert stored[action.note] <= 1, f"{action} counts twice"
            if not stored[action.note]:
                assert action not in self.vouched, f"{action} was passed over"
                for span in (line for line in lines if "from" in line):
                    assert not span["from"] < action.t_ms <= span["until"], f"{action} is cleared"


def live(seed: int) -> collections.Counter[str]:
    with tempfile.TemporaryDirectory() as work, Agent(Path(work) / "s") as agent:
        life = Life(seed, Path(work))
        try:
            for _ in range(RUNS):
                life.work(life.start())
            last = life.start()
            life.recover(last)
            last.flush()
            last.close()
            life.check(list(agent.lines.values()))
        except AssertionError as error:
            raise AssertionError(f"seed {seed}: {error}") from error
        finally:
            agent.shutdown()
        return life.reached


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=30)
    options = parser.parse_args()
    with ThreadPoolExecutor(3) as pool:
        lives = pool.map(live, range(options.seed, options.seed + options.seeds))
        reached = sum(lives, collections.Counter[str]())
    print(dict(reached))
    assert options.seeds < 30 or reached.keys() == {"lost action", "recovery", "refusal"}


if __name__ == "__main__":
    main()
