"""Samples what the kernel has counted for each thread of the nodes."""

import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

# The kernel cuts a thread's name to 15 characters.
GROUPS = {
    "collector": r"Z[A-Z]|GC|G1|VM Thread|Shenandoah|RuntimeWorker",
    "compiler": r"C[12] Comp",
}


class Counts(NamedTuple):
    name: str
    running_ns: int
    runnable_ns: int
    wakeups: int


NO_COUNTS = Counts("", 0, 0, 0)


class Sample(NamedTuple):
    ms: float
    threads: dict[tuple[int, int], Counts]
    stolen_ticks: int
    all_ticks: int


def sample(stamp_folder: Path) -> Sample:
    """Every process of the run has a file of stamps, which gives its id."""
    threads = {}
    for path in stamp_folder.glob("*.stamps"):
        process = Path("/proc", path.stem)
        with suppress(OSError):
            if b"\0node\0" in (process / "cmdline").read_bytes():
                for task in (process / "task").iterdir():
                    with suppress(OSError):
                        threads[int(path.stem), int(task.name)] = counts_of(task)
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return Sample(time.time() * 1000, threads, ticks[-1], sum(ticks))


def counts_of(task: Path) -> Counts:
    running, runnable, wakeups = map(int, (task / "schedstat").read_text().split())
    return Counts((task / "comm").read_text().strip(), running, runnable, wakeups)


def group_of(name: str) -> str:
    for group, pattern in GROUPS.items():
        if re.match(pattern, name):
            return group
    return re.sub(r"[-#]?\d+", "", name).strip("- ")


def thread_table(samples: list[Sample], from_ms: int, to_ms: int, count: int) -> Iterator[str]:
    within = [one for one in samples if from_ms <= one.ms <= to_ms]
    if len(within) < 2:
        return
    first, last = within[0], within[-1]
    seconds = (last.ms - first.ms) / 1000
    sums: defaultdict[str, list[float]] = defaultdict(lambda: [0, 0, 0, 0])
    for key, end in last.threads.items():
        start = first.threads.get(key, NO_COUNTS)
        running = (end.running_ns - start.running_ns) / 1e6 / seconds
        for group in group_of(end.name), "all":
            sums[group][0] += running
            sums[group][1] += (end.runnable_ns - start.runnable_ns) / 1e6 / seconds
            sums[group][2] += (end.wakeups - start.wakeups) / seconds
            sums[group][3] = max(sums[group][3], running)
    stolen = 100 * (last.stolen_ticks - first.stolen_ticks) / (last.all_ticks - first.all_ticks)
    yield (
        f"threads over {seconds:.0f} s (host took {stolen:.1f}%):"
        " ms/s running, awaiting a core; wake-ups/s; busiest"
    )
    for group, values in sorted(sums.items(), key=lambda item: -item[1][0])[:count]:
        yield f"  {group:16}" + "".join(f"{value:7.0f}" for value in values)


def timeline(samples: list[Sample], from_ms: int, to_ms: int) -> Iterator[str]:
    """Each process's cores from one sample to the next."""
    within = [one for one in samples if from_ms <= one.ms <= to_ms]
    cores: defaultdict[int, list[float]] = defaultdict(lambda: [0] * (len(within) - 1))
    for step, (before, after) in enumerate(pairwise(within)):
        for key, end in after.threads.items():
            start = before.threads.get(key, NO_COUNTS)
            cores[key[0]][step] += (
                (end.running_ns - start.running_ns) / 1e6 / (after.ms - before.ms)
            )
    for values in cores.values():
        yield "  a node's cores from then on: " + " ".join(f"{value:.1f}" for value in values)
