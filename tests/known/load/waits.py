"""Times the Violations of a generated fleet. On 16 cores that is the standard one."""

import csv
import os

from rig import SetUpFailed

AGENTS = int(os.environ.get("AGENTS", min(6000, 400 * (len(os.sched_getaffinity(0)) - 1))))
DEADLINE_MS = 5000


def late_since(run, calm_s, since_ms, agents=AGENTS, with_backlog=False):
    """Whether one that was provable from then on came late. None of the first seconds may have.

    With the backlog, so does one that was provable earlier and not yet shown. Its wait begins then.
    """
    run.finish(every=agents)
    path = run.folder / "waits.csv"
    if not path.exists():
        raise SetUpFailed((run.folder / "bench.log").read_text()[-400:])
    waits = [
        (int(row["provable_ms"]), float(row["wait_ms"]))
        for row in csv.DictReader(path.read_text().splitlines())
        if row["kind"].lower() == "live"
    ]
    calm_until_ms = run.live + 1000 * calm_s - DEADLINE_MS
    if any(at < calm_until_ms and wait > DEADLINE_MS for at, wait in waits):
        raise SetUpFailed("Violations were late before anything happened")
    later = [
        at + wait - max(at, since_ms)
        for at, wait in waits
        if at + (wait if with_backlog else 0) >= since_ms
    ]
    if not later:
        raise SetUpFailed("no Violation fell into that time")
    late = sum(wait > DEADLINE_MS for wait in later)
    return (
        late > 0,
        f"{late} of {len(later)} were late with {agents} agents; the worst took {max(later):.0f} ms",
    )
