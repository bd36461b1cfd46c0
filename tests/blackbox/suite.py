"""Runs every script and the cases side by side in FOLDER. Exits as the worst of them does."""

import argparse
import os
import subprocess
import sys
from pathlib import Path

from .cluster import JIGSAW, PORTS
from .scripts import SCRIPTS
from .tally import INCOMPLETE, LATE, WRONG

SMALL = "--agents=400", "--rate=5", "--start=+60s", "--duration=240s"
STANDARD = "--start=+110s", "--duration=180s"
QUICK_COMPILER = "-XX:TieredStopAtLevel=1"  # Compiling is most of a small cluster's cost.
MEANINGS = {WRONG: "WRONG", INCOMPLETE: "INCOMPLETE", LATE: "right, but LATE", 0: "held"}
FROM_A_RELEASE = "upgrade", "rolling"


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.blackbox.suite", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder")
    parser.add_argument("--only", nargs="+", choices=[*SCRIPTS, "cases"], help="the default is all")
    parser.add_argument(
        "--standard", nargs="*", choices=SCRIPTS, default=["faults"], help="at the standard load"
    )
    parser.add_argument("--release", type=Path, help="the `jigsaw` that `upgrade` starts from")
    parser.add_argument("--base-port", type=int, default=18000, help="the first of 1,000")
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    subprocess.run([JIGSAW, "--help"], check=True, stdout=subprocess.DEVNULL)  # Builds it once.
    names = options.only or [*SCRIPTS, "cases"]
    runs = {}
    for i, name in enumerate(names):
        port = options.base_port + i * PORTS
        if name in FROM_A_RELEASE and not options.release:
            print(f"{name:20}skipped: it needs --release")
            continue
        if name == "cases":
            words = ["unittest", "tests.blackbox.selftest", "tests.blackbox.cases"]
        else:
            words = [
                "tests.blackbox",
                options.folder / name,
                f"--script={name}",
                f"--base-port={port}",
            ]
            words += STANDARD if name in options.standard else SMALL
            words += [f"--seed={i + 1}"]
            words += [f"--release={options.release}"] * (name in FROM_A_RELEASE)
        with (options.folder / f"{name}.log").open("w") as log:
            environment = os.environ | {"BASE_PORT": str(port)}
            if name not in options.standard:
                environment["JAVA_TOOL_OPTIONS"] = QUICK_COMPILER
            pinned = [
                "taskset",
                "-c",
                ",".join(map(str, _cores_for(name, names, options.standard))),
            ]
            command = [*pinned, sys.executable, "-m", *words]
            runs[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
    codes = {
        name: run.wait() if run.wait() in MEANINGS else INCOMPLETE for name, run in runs.items()
    }
    for name, code in codes.items():
        print(f"{name:20}{MEANINGS[code]:18}{options.folder / name}.log")
    return next(code for code in MEANINGS if code in codes.values())


def _cores_for(name: str, names: list[str], standard: list[str]) -> list[int]:
    """Runs at the standard load have half of the cores, so that the small ones delay nothing."""
    cores = sorted(os.sched_getaffinity(0))
    if len({other in standard for other in names}) == 1:
        return cores
    return cores[: len(cores) // 2] if name in standard else cores[len(cores) // 2 :]


if __name__ == "__main__":
    sys.exit(main())
