"""Reads files of tens of millions of events into a log for each agent."""

import json
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from .parallel import Result, in_parallel

Json = dict[str, Any]
Point = tuple[int, int]  # Longitude and latitude, in units of 1e-7 degrees.
CHUNK_BYTES = 64 << 20


def point(lon: float, lat: float) -> Point:
    return round(lon * 1e7), round(lat * 1e7)


class Details(NamedTuple):
    type: str
    kind: str | None
    site: str | None
    amount: int | None
    until: int | None


DETAILS: dict[int, Details] = {}  # By their hash, on which forked processes agree.


@dataclass
class Log:
    """Columns of events. `seqs` has the numbers that their lines gave, if any."""

    times: "array[int]" = field(default_factory=lambda: array("q"))
    xs: "array[int]" = field(default_factory=lambda: array("i"))
    ys: "array[int]" = field(default_factory=lambda: array("i"))
    details: "array[int]" = field(default_factory=lambda: array("q"))
    seqs: "array[int]" = field(default_factory=lambda: array("i"), compare=False)

    def __len__(self) -> int:
        return len(self.times)

    def add(self, line: Json) -> None:
        get = line.get
        details = line["type"], get("kind"), get("site"), get("amount"), get("until")
        if (key := hash(details)) not in DETAILS:
            DETAILS[key] = Details(*details)
        x, y = point(line["lon"], line["lat"])
        self.times.append(line["t"])
        self.xs.append(x)
        self.ys.append(y)
        self.details.append(key)
        if "seq" in line:
            self.seqs.append(line["seq"])

    def extend(self, later: "Log") -> None:
        for name, column in vars(later).items():
            getattr(self, name).extend(column)

    def only(self, seqs: list[int]) -> "Log":
        if seqs == list(range(1, len(self) + 1)):
            return self
        columns = self.times, self.xs, self.ys, self.details
        return Log(*(array(c.typecode, [c[seq - 1] for seq in seqs]) for c in columns))

    def rows(self) -> Iterator[tuple[int, int, int, int]]:
        return zip(self.times, self.xs, self.ys, self.details, strict=True)

    def row(self, seq: int) -> tuple[int, int, int, int]:
        return self.times[seq - 1], self.xs[seq - 1], self.ys[seq - 1], self.details[seq - 1]


def read_logs(path: Path) -> tuple[dict[str, Log], list[Json]]:
    """Each agent's events, and the lines that are no events, in the file's order."""
    logs: dict[str, Log] = defaultdict(Log)
    others = []
    for part, lines, details in in_chunks(path, _sort_by_agent):
        for agent, log in part.items():
            logs[agent].extend(log)
        others += lines
        DETAILS.update(details)
    return logs, others


def in_chunks(path: Path, work: Callable[[list[Json]], Result]) -> Iterator[Result]:
    """Gives a file's lines to `work`, a chunk at a time on each core. A missing file has none."""

    def read(offset: int) -> Result:
        """A chunk has the lines that begin after its offset, up to the next chunk's."""
        with path.open("rb") as file:
            file.seek(offset)
            rest = CHUNK_BYTES - (len(file.readline()) if offset else 0)
            text = file.read(rest) + file.readline() if rest >= 0 else b""
        return work(json.loads(b"[" + text.rstrip().replace(b"\n", b",") + b"]"))

    return in_parallel(read, range(0, path.stat().st_size if path.exists() else 0, CHUNK_BYTES))


def _sort_by_agent(lines: list[Json]) -> tuple[dict[str, Log], list[Json], dict[int, Details]]:
    logs: dict[str, Log] = defaultdict(Log)
    others = []
    for line in lines:
        if "type" in line:
            logs[line["agent"]].add(line)
        else:
            others.append(line)
    return logs, others, DETAILS
