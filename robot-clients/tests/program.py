"""A robot's program: a real process that calls one client, as the test tells it.

A driver takes one command a line, with tabs between its words, and answers `ok` or `error`:

    record|act TYPE LAT LON KIND AMOUNT T UNTIL NOTE_IN_HEX DELAY_MS     0 leaves a field out
    unless ...                                               acts unless that would break a rule
    note ...                                                 adds to the log that `recover` gives
    alive, idle MS, flush MS, end MS, recover, recovered FROM UNTIL
    fork record ...                                          in a child, which lives on for 10 s
    orphan record ...                                        the same, once its parent has closed
    reopen                                                   closes the source and opens it again
    crashed                                                  answers 1 or 0

Before the answer it may print `did NOTE_IN_HEX TIME` from within an action, or `trouble MESSAGE`.
It closes its source at the end of its input.
"""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

HOME = 53.992, -1.542
PATIENCE_MS = 60_000
CLIENTS = Path(os.environ.get("JIGSAW_CLIENTS", "run robot-clients/test, which sets this"))
DRIVERS = {
    "python": [str(CLIENTS / "python-driver")],
    "c": [str(CLIENTS / "c-driver")],
}


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def wait_until(holds: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_MS / 1000
    while not holds():
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.005)


class DiedError(Exception):
    pass


class Program:
    def __init__(
        self,
        driver: list[str],
        places: list[Path],
        name: str = "main",
        concerns: str = "position collect emit",
        first: bool = False,
        tolerance_ms: int = 250,
        max_bytes: int = 1 << 24,
    ) -> None:
        """The places are the socket and the folder; for Java, the cluster and the spool."""
        self.done: dict[str, int] = {}
        self.troubles: list[str] = []
        options = name, concerns, int(first), tolerance_ms, max_bytes, *places
        self.process = subprocess.Popen(
            [*driver, *map(str, options)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.opened = self._answer() == "ok"

    def ask(self, *words: object) -> str:
        assert self.process.stdin
        with contextlib.suppress(BrokenPipeError):
            print(*words, sep="\t", file=self.process.stdin, flush=True)
        return self._answer()

    def do(self, *words: object) -> None:
        assert self.ask(*words) == "ok", f"{words} failed: {self.troubles}"

    def report(
        self,
        call: str,
        type: str,
        note: str,
        at: tuple[float, float] = HOME,
        t: int = 0,
        until: int = 0,
        delay_ms: int = 0,
    ) -> bool:
        kind, amount = "imagery" if type == "collect" else "", 7 if type == "emit" else 0
        fields = type, *at, kind, amount, t, until, note.encode().hex(), delay_ms
        return self.ask(call, *fields) == "ok"

    def record(self, type: str, *notes: str) -> None:
        for note in notes:
            assert self.report("record", type, note), f"{note} was not kept"

    def flush(self) -> None:
        self.do("flush", PATIENCE_MS)

    def close(self) -> None:
        """A sanitizer's finding shows in the exit status."""
        self.process.communicate(timeout=PATIENCE_MS / 1000)
        assert self.process.returncode == 0

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        for pipe in self.process.stdin, self.process.stdout:
            with contextlib.suppress(BrokenPipeError):
                assert pipe
                pipe.close()

    def _answer(self) -> str:
        assert self.process.stdout
        while line := self.process.stdout.readline():
            word, _, rest = line.rstrip("\n").partition(" ")
            if word == "did":
                note, at_ms = rest.split(" ")
                self.done[bytes.fromhex(note).decode()] = int(at_ms)
            elif word == "trouble":
                self.troubles.append(rest)
            else:
                return str(word)
        raise DiedError(self.process.wait())
