"""Plays the scripts of the open bugs side by side. Each is expected to fail for its bug.

A script exits 1 when its bug shows, 0 when the product is right, and otherwise has not got as far
as the bug. They run real processes, so one that shows nothing is played again before it counts.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
LOGS = Path(tempfile.gettempdir()) / f"jigsaw-known-{os.getpid()}"
# Each has up to nine nodes, so this bounds the memory.
MOST_AT_ONCE = 12
PORTS_EACH = 500
TRIES = 3
LIMIT_S = 600
SHOWS, RIGHT, FAILED_IN_SET_UP = 1, 0, 2


@dataclass(frozen=True)
class Case:
    name: str
    shows: str
    cores: int
    seconds: int
    attempt: int = 1

    def expects(self, status: int) -> bool:
        return status == SHOWS or (status == RIGHT and self.shows == "race")


class Play:
    """One run of a script, on cores of its own: starved, it could show a bug that is fixed."""

    def __init__(self, case: Case, cores: set[int], first_port: int) -> None:
        self.case, self.first_port, self.began = case, first_port, time.monotonic()
        self.cores = cores
        self.log = LOGS / f"{case.name.replace('/', '-')}-{case.attempt}.log"
        ports = f"{first_port}-{first_port + PORTS_EACH - 1}"
        limit = ["timeout", "-k", "30", str(LIMIT_S), "taskset", "-c", ",".join(map(str, cores))]
        with self.log.open("w") as out:
            self.process = subprocess.Popen(
                [*limit, sys.executable, "-B", str(HERE / f"{case.name}.py")],
                cwd=ROOT,
                env=os.environ | {"PORTS": ports},
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
            )

    def result(self) -> tuple[int, str]:
        """Its exit status, and a line that tells of it. A Python error is a failed set-up."""
        status = self.process.returncode
        lines = self.log.read_text(errors="replace").strip().splitlines() or [""]
        if status != RIGHT and any(line.startswith("Traceback") for line in lines):
            status = FAILED_IN_SET_UP
        outcome = {SHOWS: "known bug", RIGHT: "did not show"}.get(status, "failed in set-up")
        seconds = time.monotonic() - self.began
        return status, f"{outcome}: {self.case.name} ({seconds:.0f} s): {lines[-1][:300]}"


def read_cases() -> list[Case]:
    """The list, which must name each script once. A script is executable, and a rig is not."""
    cases = []
    for line in (HERE / "open.txt").read_text().splitlines():
        match line.partition("#")[0].split():
            case []:
                pass
            case [name, ("always" | "race" | "by-hand") as shows, cores, seconds]:
                cases.append(Case(name, shows, int(cores), int(seconds)))
            case _:
                sys.exit(f"FAILED: open.txt has a bad line: {line}")
    listed = [case.name for case in cases]
    scripts = {
        f"{path.parent.name}/{path.stem}"
        for path in HERE.glob("*/*.py")
        if path.parent.name != "replaced" and os.access(path, os.X_OK)
    }
    faults = {
        "is in open.txt, but is no executable script": set(listed) - scripts,
        "is not in open.txt": scripts - set(listed),
        "is in open.txt twice": {name for name in listed if listed.count(name) > 1},
    }
    if said := [f"FAILED: {name} {fault}" for fault in faults for name in sorted(faults[fault])]:
        sys.exit("\n".join(said))
    return cases


def play_all(cases: list[Case], first_port: int, more_cores: Path | None) -> int:
    """Plays the longest first, as many at once as the cores allow. Returns how many failed."""
    waiting = sorted(cases, key=lambda case: -case.seconds)
    free_ports = [first_port + lane * PORTS_EACH for lane in reversed(range(MOST_AT_ONCE))]
    playing: list[Play] = []
    failed = 0
    while waiting or playing:
        cores = os.sched_getaffinity(0)
        if more_cores:
            cores |= set(map(int, more_cores.read_text().split()))
        for case in list(waiting):
            free = sorted(cores.difference(*(play.cores for play in playing)))
            if not playing or (free_ports and case.cores <= len(free)):
                waiting.remove(case)
                playing.append(Play(case, set(free[: case.cores]), free_ports.pop()))
        time.sleep(0.5)
        for play in [play for play in playing if play.process.poll() is not None]:
            playing.remove(play)
            free_ports.append(play.first_port)
            case, (status, said) = play.case, play.result()
            if case.expects(status):
                print(said, flush=True)
            elif case.attempt < TRIES:
                print(f"to be played again, as it {said}", flush=True)
                waiting.insert(0, replace(case, attempt=case.attempt + 1))
            else:
                print(f"FAILED: {said}", flush=True)
                failed += 1
    return failed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="*", help="as in open.txt; by default all but those that are run by hand"
    )
    parser.add_argument("--ports", type=int, default=2000, help="the first port to use")
    parser.add_argument(
        "--more-cores", type=Path, help="a file to which others add the cores that they have left"
    )
    parser.add_argument("--check", action="store_true", help="only compare the list with the files")
    args = parser.parse_args()
    cases = [
        case
        for case in read_cases()
        if case.name in args.names or (not args.names and case.shows != "by-hand")
    ]
    if unknown := set(args.names) - {case.name for case in cases}:
        parser.error(f"not in open.txt: {', '.join(sorted(unknown))}")
    if args.check:
        return 0
    LOGS.mkdir(parents=True, exist_ok=True)
    subprocess.run([ROOT / "jigsaw", "--version"], check=True)
    failed = play_all(cases, args.ports, args.more_cores)
    print(f"{len(cases) - failed} of {len(cases)} open bugs behaved as expected; logs: {LOGS}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
