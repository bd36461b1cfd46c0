"""Plays a small fleet into regions under faults, and writes down all that clients are told."""

import shutil
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from threading import Thread

from ..cluster import now_ms, wait_until
from ..fleet import Fleet
from ..record import MISHAPS
from .alertmanager import Alertmanager
from .clients import ROAM_S, Clients, pagers
from .cluster import PORTS, Regions
from .faults import Faults
from .history import History
from .operators import Operators
from .pages import ALERTMANAGER, FOR_ALL
from .robots import Robots
from .world import REGIONS, WINDOW_MS, write_world

CALM_S = 15  # Before each fault.
SETTLE_S = 90


def record(history: History, options: Namespace) -> None:
    """The mission's times are fixed first, so a slow set-up begins again with a longer lead."""
    try:
        _record(history, options, options.start)
    except LateStartError as late:
        print(late, flush=True)
        shutil.rmtree(history.folder)
        _record(history, options, options.start + late.seconds)


class LateStartError(Exception):
    def __init__(self, seconds: int) -> None:
        super().__init__(f"the cluster was ready only {seconds} s into its mission")
        self.seconds = seconds


def _record(history: History, options: Namespace, lead_s: int) -> None:
    regions, files = REGIONS[: options.regions], history.folder / "fleet"
    starts = (now_ms() + lead_s * 1000) // WINDOW_MS * WINDOW_MS
    ends = starts + options.duration * 1000 // WINDOW_MS * WINDOW_MS
    write_world(files, regions, range(starts, ends), options.seed)
    agents = {name: agent.region for name, agent in Fleet(files).agents.items()}
    with ExitStack() as running:
        cluster = Regions(history.folder / "cluster", regions, options.base_port)
        running.callback(cluster.close)
        cluster.create(files / "mission.yaml")
        cluster.command("status").check_returncode()  # It also makes later commands start sooner.
        operators, clients = Operators(cluster, history), Clients(cluster, history, agents)
        robots = Robots(cluster, history)
        faults = Faults(cluster, robots, operators, options.seed, options.cut)
        pager = pagers(options.base_port + PORTS - 1, history)
        Thread(target=pager.serve_forever, daemon=True).start()
        running.callback(pager.server_close)
        running.callback(pager.shutdown)
        operators.add_pagers(pager.server_port)
        jobs, routes = list(clients.jobs()), [*regions, FOR_ALL]
        if options.alertmanager:
            manager = Alertmanager(options.base_port + PORTS - 2, history)
            running.callback(manager.close)
            operators.add_alertmanager(manager.url)
            jobs.append(partial(manager.watch, clients.done))
            routes.append(ALERTMANAGER)
        if (late_s := (now_ms() - starts) // 1000) > CALM_S and lead_s == options.start:
            raise LateStartError(late_s)
        errors: list[str] = []
        with ThreadPoolExecutor(len(jobs)) as pool:
            readers = [pool.submit(job) for job in jobs]
            try:
                _play(robots, cluster, faults, options.faults, ends, errors)
                if any(fault["kind"] == "loss" for fault in faults.noted):
                    wait_until(lambda: _has_reset(history), "the reset of alerts", SETTLE_S)
                    time.sleep(2 * ROAM_S)
            except MISHAPS as error:
                errors.append(str(error))
            finally:
                clients.done.set()
        errors += [repr(reader.exception()) for reader in readers if reader.exception()]
        history.note("run", {"faults": faults.noted, "errors": errors, "routes": routes})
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


def _has_reset(history: History) -> bool:
    """Only that message ends an alert which a lost region sent too late for its mirror."""
    time.sleep(1)
    return any(page["kind"] == "reset" for page in history.read("pages"))


def is_settled(cluster: Regions) -> bool:
    for region in cluster.nodes:
        lines, is_whole = cluster.api(cluster.serving(region)[0]).stream("verdicts")
        is_open = any('"incomplete"' in line or '"unavailable":true' in line for line in lines)
        if not is_whole or is_open:
            time.sleep(1)
            return False
    return True
