"""Runs a benchmark's command with stamps on, and says where the time went."""

import argparse
import gc
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from . import limit, profile, threads, waits
from .stamps import Stamps

SAMPLE_EVERY_S = 2

# A node's first seconds under load are mostly the compiler's, so its CPU is counted after them.
WARM_AFTER_MS = 10_000
RECOVERY_MS = 15_000
LIVE = "live: "

SUMMARY = """seed passed live_p99_ms live_p50_ms border_p99_ms cluster_cores fault_p99_ms
fault_worst_ms replay_live_p99_ms late_violation_ms replay_late_ms clears_half_ms clears_p90_ms
clears_last_ms decided_percent generator_late_p99_ms spool_sync_p99_ms taken_percent
least_taken_percent starved_ms mission_tier_percent node_memory_mib""".split()  # noqa: SIM905


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/phases", description=__doc__)
    parser.add_argument(
        "--profile",
        action="store_true",
        help="also sum CPU and garbage by cause. It slows the nodes, and none may be killed",
    )
    parser.add_argument("--slowest", type=int, default=5, help="how many slow waits to list")
    parser.add_argument("--threads", type=int, default=10, help="how many kinds of thread to list")
    parser.add_argument("--keep", type=Path, help="keep the stamps and samples in this new folder")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="one that runs 'jigsaw bench'")
    return parser.parse_args()


def run(command: list[str], folder: Path) -> list[threads.Sample]:
    command = [*command, "--json", "--waits", str(folder / "waits.csv")]
    samples = []
    with (folder / "figures.json").open("w") as figures:
        environment = {**os.environ, "JIGSAW_STAMPS": str(folder)}
        with subprocess.Popen(command, stdout=figures, env=environment) as bench:
            while bench.poll() is None:
                samples.append(threads.sample(folder))
                time.sleep(SAMPLE_EVERY_S)
    return samples


def report(
    options: argparse.Namespace,
    folder: Path,
    figures: dict[str, Any],
    samples: list[threads.Sample],
) -> Iterator[str]:
    from_ms, faults_ms = figures["live_from_ms"], figures["faults_ms"]
    calm_to_ms = min([from_ms + figures["duration_ms"], *(at for at, _ in faults_ms)])
    stamps = Stamps(folder)
    live = waits.read_waits(folder / "waits.csv", stamps)
    calm = [wait for wait in live if waits.is_calm(wait, faults_ms)]
    yield "p50 p99 by rule: " + ", ".join(
        f"{one['of'].removeprefix(LIVE)} {one['p50_ms']} {one['p99_ms']}"
        for one in figures["waits"]
        if one["of"].startswith(LIVE)
    )
    yield from waits.phase_table(calm)
    yield waits.tail_line(calm)
    yield from waits.slowest_lines(calm, from_ms, options.slowest)
    if faults_ms:
        shaken = [wait for wait in live if not waits.is_calm(wait, faults_ms)]
        yield waits.faults_line(shaken, from_ms, faults_ms)
        yield from waits.slowest_lines(shaken, from_ms, options.slowest)
        last_ms = max(at for at, _ in faults_ms)
        yield from threads.timeline(samples, calm_to_ms, last_ms + RECOVERY_MS)
        yield from threads.thread_table(samples, last_ms, last_ms + RECOVERY_MS, options.threads)
    yield waits.marker_line(stamps, from_ms, calm_to_ms)
    yield from threads.thread_table(samples, from_ms + WARM_AFTER_MS, calm_to_ms, options.threads)
    if options.profile:
        yield from profile.profile_tables(folder, from_ms + WARM_AFTER_MS, calm_to_ms)
    yield from (f"FAILED: {failure}" for failure in figures["failures"])
    yield "SUMMARY " + " ".join(f"{key}={figures[key]}" for key in SUMMARY if figures.get(key))


def main() -> int:
    options = parse_arguments()
    print(limit.limit_line(), flush=True)
    # Millions of stamps are read and none is dropped, so collecting would only take time.
    gc.disable()
    # On a disk, writing the stamps back would slow the syncs that are being timed.
    with tempfile.TemporaryDirectory(prefix="jigsaw-phases-", dir="/dev/shm") as name:
        folder = Path(name)
        profiler = [profile.jvm_option(folder)] if options.profile else []
        samples = run([*options.command, *profiler], folder)
        text = (folder / "figures.json").read_text()
        if not text:
            return 2
        figures = json.loads(text)
        for line in report(options, folder, figures, samples):
            print(line)
        if options.keep:
            # cp keeps the files of stamps sparse.
            subprocess.run(["cp", "-r", "--sparse=always", folder, options.keep], check=True)
    return 0 if figures["passed"] else 1


sys.exit(main())
