"""Reads the files that StampFile writes, one for each process."""

import os
import struct
from collections import defaultdict
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

ROW = struct.Struct("<qqqiHBB")

# These follow Stamp.java and its Of, in their order.
Step = IntEnum(
    "Step",
    "RECORDED SENT READ DURABLE REPORTED AT_LEADER ASKED ANSWERED DECIDED NAMED PROPOSED COMMITTED",
    start=0,
)
EVENTS, URGENT_EVENTS, MARKER, PLACE, DECISION = range(5)


class Stamp(NamedTuple):
    ms: float
    first: int
    last: int
    of: int
    pid: int


class Violation(NamedTuple):
    """One record, as its leader decided it."""

    decided: Stamp
    named: list[tuple[int, int, int]]
    proposed: list[Stamp]


def hash_code(text: str) -> int:
    value = 0
    for letter in text:
        value = 31 * value + ord(letter)
    return as_int(value)


def as_int(value: int) -> int:
    return (value + (1 << 31)) % (1 << 32) - (1 << 31)


def name_of_place(rule: str, place: str) -> int:
    return as_int(31 * hash_code(rule) + hash_code(place))


def rows_of(path: Path) -> Iterator[tuple[int, ...]]:
    with path.open("rb") as file:
        # The file is sparse, and what was written comes first.
        written = os.lseek(file.fileno(), 0, os.SEEK_HOLE)
        file.seek(0)
        return ROW.iter_unpack(file.read(written))


class Stamps:
    """The stamps of all processes, by step and by the name of their agent or place."""

    def __init__(self, folder: Path) -> None:
        self._rows: list[defaultdict[int, list[Stamp]]] = [defaultdict(list) for _ in Step]
        self.violations: defaultdict[int, list[Violation]] = defaultdict(list)
        self.commits: dict[tuple[int, int, int], float] = {}
        for path in folder.glob("*.stamps"):
            self._read(path)
        for by_name in self._rows:
            for stamps in by_name.values():
                stamps.sort()

    def of(self, step: int, name: int) -> list[Stamp]:
        """In the order of time."""
        return self._rows[step].get(name, [])

    def all_of(self, step: int) -> dict[int, list[Stamp]]:
        return self._rows[step]

    def _read(self, path: Path) -> None:
        pid = int(path.stem)
        unproposed: defaultdict[int, list[Violation]] = defaultdict(list)
        for micros, first, last, name, thread, step, of in rows_of(path):
            if micros == 0:
                continue
            stamp = Stamp(micros / 1000, first, last, of, pid)
            if step < Step.DECIDED:
                self._rows[step][name].append(stamp)
            elif step == Step.DECIDED:
                unproposed[thread].append(Violation(stamp, [], []))
                self.violations[name].append(unproposed[thread][-1])
            elif step == Step.NAMED:
                unproposed[thread][-1].named.append((name, first, last))
            elif step == Step.PROPOSED:
                for violation in unproposed.pop(thread, []):
                    violation.proposed.append(stamp)
            else:
                self.commits.setdefault((pid, first, last), stamp.ms)
