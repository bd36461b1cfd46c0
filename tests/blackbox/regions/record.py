"""Plays a small fleet into regions under faults, and writes down all that clients are told."""

import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Thread

from ..cluster import now_ms, wait_until
from ..fleet import Fleet
from ..record import MISHAPS
from .clients import ROAM_S, Clients, pagers
from .cluster import PORTS, Regions
from .faults import Faults
from .history import History
from .operators import Operators
from .robots import Robots
from .world import REGIONS, WINDOW_MS, write_world

CALM_S = 15  # Before each fault.
SETTLE_S = 90


def record(history: History, options: Namespace) -> None:
    regions, files = REGIONS[: options.regions], history.folder / "fleet"
    starts = (now_ms() + options.start * 1000) // WINDOW_MS * WINDOW_MS
    ends = starts + options.duration * 1000 // WINDOW_MS * WINDOW_MS
    write_world(files, regions, range(starts, ends), options.seed)
    agents = {name: agent.region for name, agent in Fleet(files).agents.items()}
    with closing(Regions(history.folder / "cluster", regions, options.base_port)) as cluster:
        cluster.create(files / "mission.yaml")
        cluster.command("status").check_returncode()  # It also makes later commands start sooner.
        operators, clients = Operators(cluster, history), Clients(cluster, history, agents)
        robots = Robots(cluster, history)
        faults = Faults(cluster, robots, operators, options.seed, options.cut)
        pager = pagers(options.base_port + PORTS - 1, history)
        Thread(target=pager.serve_forever, daemon=True).start()
        operators.add_pagers(pager.server_port)
        jobs = list(clients.jobs())
        errors: list[str] = []
        with ThreadPoolExecutor(len(jobs)) as pool:
            readers = [pool.submit(job) for job in jobs]
            try:
                _play(robots, cluster, faults, options.faults, ends, errors)
            except MISHAPS as error:
                errors.append(str(error))
            finally:
                clients.done.set()
        errors += [repr(reader.exception()) for reader in readers if reader.exception()]
        history.note("run", {"faults": faults.noted, "errors": errors})
        clients.read_everything()


def _play(
    robots: Robots,
    cluster: Regions,
    faults: Faults,
    script: list[str],
    ends: int,
    errors: list[str],
) -> None:
    """The load goes on after a script has failed, or the events left unsent would read as lost."""
    try:
        robots.start()
        try:
            for name in script:
                time.sleep(CALM_S)
                faults.strike(name)
        except MISHAPS as error:
            errors.append(str(error))
        robots.await_end(max(0, ends - now_ms()) / 1000 + SETTLE_S)
    finally:
        robots.stop()
    wait_until(lambda: is_settled(cluster), "the last verdicts", SETTLE_S)
    time.sleep(2 * ROAM_S)


def is_settled(cluster: Regions) -> bool:
    for region in cluster.nodes:
        lines, is_whole = cluster.api(cluster.serving(region)[0]).stream("verdicts")
        if not is_whole or any('"incomplete"' in line for line in lines):
            time.sleep(1)
            return False
    return True
