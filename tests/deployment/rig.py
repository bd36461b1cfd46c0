"""What the tests of the deployment share. BASE_PORT is the first of the 20 ports that they take."""

import json
import os
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parents[2]
BASE_PORT = int(os.environ.get("BASE_PORT", "1860"))
SPARE_PORT = BASE_PORT + 19
PATIENCE_S = 180
T = TypeVar("T")


def run(*command: object, stdin: str = "") -> str:
    """The standard output of a command that must exit with 0."""
    words = [str(word) for word in command]
    done = subprocess.run(words, input=stdin, capture_output=True, text=True, check=False)
    assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout}{done.stderr}"
    return done.stdout


def jigsaw(*arguments: object) -> str:
    return run(ROOT / "jigsaw", *arguments)


def records(lines: str) -> list[Any]:
    return [json.loads(line) for line in lines.splitlines()]


def eventually(ask: Callable[[], T], is_right: Callable[[T], bool] = bool) -> T:
    """The first answer that is right, or the last one when patience ends."""
    deadline = time.monotonic() + PATIENCE_S
    while not is_right(answer := ask()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return answer


class Case(unittest.TestCase):
    """Has a folder of its own, and ends the programs that it has started."""

    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory(prefix="jigsaw-deployment.")
        self.addCleanup(folder.cleanup)
        self.work = Path(folder.name)

    def start(self, name: str, *command: object) -> "subprocess.Popen[str]":
        """Its output goes to the file NAME.log."""
        with (self.work / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                [str(word) for word in command],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                text=True,
            )
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def log_of(self, name: str) -> str:
        return (self.work / f"{name}.log").read_text()
