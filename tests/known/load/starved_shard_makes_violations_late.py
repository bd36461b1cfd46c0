#!/usr/bin/env python3
"""After a take-over, a shard with a twentieth of a core shows its backlog's Violations late.

Of two regions, the one with four fifths of the fleet is destroyed, taken over and resumed. For 40 s
every thread that decides its shard shares one core with three busy loops. Each Violation must be
shown within 5 s of the resumption, or of its becoming provable. The control starves nothing.

It needs nine cores or more: two for each node, one to starve on, and the rest for the fleet. $SEED, $AGENTS,
$RATE and $HOGS change the load, and $KEEP names a folder to keep.
"""

import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from rig import Run, SetUpFailed, conclude, now
from waits import late_since

CORES = sorted(os.sched_getaffinity(0))
NODE_CORES = [CORES[2 * node : 2 * node + 2] for node in range(3)]
DECIDING = {"raft-shard-0", "state-0"}


def setting(name, default):
    return int(os.environ.get(name, default))


def deciding_threads(run):
    """Maps each thread to the cores of its node."""
    threads = {}
    for node, process in run.nodes.items():
        for task in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                if (task / "comm").read_text().strip() in DECIDING:
                    threads[int(task.name)] = NODE_CORES[(node - 1) % 3]
    return threads


def starve(run, threads):
    run.note("starved")
    for thread in threads:
        os.sched_setaffinity(thread, CORES[-1:])
    # Linux shares a core among sessions, so each loop gets as much of it as a whole node.
    spin = ["taskset", "-c", str(CORES[-1]), "timeout", "40", sys.executable, "-c", "while 1: pass"]
    for hog in [subprocess.Popen(spin, start_new_session=True) for _ in range(setting("HOGS", 3))]:
        hog.wait()
    for thread, cores in threads.items():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)
    run.note("fed")


def insist(run, *order):
    while run.order("cluster", *order).returncode:
        if now() > run.live + 90_000:
            raise SetUpFailed(f"{order[0]} is refused")
        time.sleep(1)


def await_stand_ins(run, hosts):
    while len(threads := deciding_threads(run).keys() - hosts.keys()) < 3 * len(DECIDING):
        if now() > run.live + 90_000:
            raise SetUpFailed("the stand-ins' threads were not found")
        time.sleep(0.1)
    return {thread: cores for thread, cores in deciding_threads(run).items() if thread in threads}


def play(is_control):
    if len(CORES) < 9:
        raise SetUpFailed("too few cores")
    os.sched_setaffinity(0, CORES[6:-1])
    agents = setting("AGENTS", 3000)
    with Run(
        seed=setting("SEED", 8107),
        duration=90,
        lead=45,
        agents=agents,
        rate=setting("RATE", 10),
        preset="busiest-region",
        regions=2,
        relays=False,
        polls=False,
        node_cpus=[",".join(map(str, cores)) for cores in NODE_CORES * 2],
        judge=["--quick"],
        folder=os.environ.get("KEEP"),
    ) as run:
        run.until(20)
        run.note("lose region-1", lapse_ms=40_000)
        run.kill(1, 2, 3)
        hosts = deciding_threads(run)
        run.until(30)
        insist(run, "take-over", "region-1")
        stand_ins = await_stand_ins(run, hosts)
        if not is_control:
            threading.Thread(target=starve, args=(run, stand_ins)).start()
        insist(run, "resume", "--region=region-1")
        return late_since(run, 20, now(), agents, with_backlog=True)


conclude(play)
