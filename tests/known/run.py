"""Plays the scripts of the open bugs side by side. Each is expected to fail for its bug.

A script exits 1 when its bug shows, 0 when the product is right, and otherwise has not got as far
as the bug. They run real processes, so one that shows nothing is played again before it counts.
"""

import argparse
import os
import queue
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
LOGS = Path(tempfile.gettempdir()) / f"jigsaw-known-{os.getpid()}"
CORES_A_LANE = 3
PORTS_A_LANE = 500
TRIES = 3
LIMIT_S = 600
SHOWS, RIGHT = 1, 0


@dataclass(frozen=True)
class Case:
    name: str
    shows: str
    options: list[str]


@dataclass(frozen=True)
class Lane:
    cores: list[int]
    first_port: int


def read_cases() -> list[Case]:
    rows = (shlex.split(line, comments=True) for line in (HERE / "open.txt").open())
    return [Case(row[0], row[1], row[2:]) for row in rows if row]


def play(case: Case, lane: Lane) -> tuple[int, str]:
    """Its exit status and last line. A Python error counts as a failed set-up."""
    log = LOGS / f"{case.name.replace('/', '-')}.log"
    limit = ["timeout", "-k", "30", str(LIMIT_S), "taskset", "-c", ",".join(map(str, lane.cores))]
    with log.open("w") as out:
        status = subprocess.run(
            [*limit, sys.executable, "-B", str(HERE / f"{case.name}.py"), *case.options],
            cwd=ROOT,
            env=os.environ | {"PORTS": f"{lane.first_port}-{lane.first_port + PORTS_A_LANE - 1}"},
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
        ).returncode
    lines = log.read_text(errors="replace").strip().splitlines() or [""]
    crashed = status != RIGHT and any(line.startswith("Traceback") for line in lines)
    return 2 if crashed else status, lines[-1][:300]


def fails_as_expected(case: Case, lanes: "queue.Queue[Lane]") -> bool:
    lane, began = lanes.get(), time.monotonic()
    for _ in range(TRIES):
        status, said = play(case, lane)
        if expected := status == SHOWS or (status == RIGHT and case.shows == "race"):
            break
    lanes.put(lane)
    outcome = {SHOWS: "known bug", RIGHT: "did not show"}.get(status, "failed in set-up")
    seconds = time.monotonic() - began
    print(
        f"{'' if expected else 'FAILED: '}{outcome}: {case.name} ({seconds:.0f} s): {said}",
        flush=True,
    )
    return expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="*", help="as in open.txt; by default all but those that are run by hand"
    )
    parser.add_argument("--ports", type=int, default=2000, help="the first port to use")
    args = parser.parse_args()
    cases = [
        case
        for case in read_cases()
        if case.name in args.names or (not args.names and case.shows != "by-hand")
    ]
    if unknown := set(args.names) - {case.name for case in cases}:
        parser.error(f"not in open.txt: {', '.join(sorted(unknown))}")
    LOGS.mkdir(parents=True, exist_ok=True)
    subprocess.run([ROOT / "jigsaw", "--version"], check=True)

    cores = sorted(os.sched_getaffinity(0))
    lanes: queue.Queue[Lane] = queue.Queue()
    for lane in range(max(1, len(cores) // CORES_A_LANE)):
        own = cores[lane * CORES_A_LANE : (lane + 1) * CORES_A_LANE]
        lanes.put(Lane(own, args.ports + lane * PORTS_A_LANE))
    with ThreadPoolExecutor(lanes.qsize()) as pool:
        results = list(pool.map(lambda case: fails_as_expected(case, lanes), cases))
    print(f"{sum(results)} of {len(results)} open bugs behaved as expected; logs are in {LOGS}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
