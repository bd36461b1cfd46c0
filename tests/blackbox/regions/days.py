"""Plays back-dated days into two regions that are cut apart, heals them, and judges the end.

During the cut each node of one region restarts, the robots restart, and both sides give orders.
Exits 1 unless every verdict ends as the trace has it.
"""

import argparse
import json
import signal
import sys
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path
from threading import Thread

from ..cluster import now_ms, wait_until
from ..fleet import Fleet, epoch_ms
from ..rules import broken_windows, events_by_place, pieces_of
from ..tally import INCOMPLETE, Tally
from ..tolerance import at_most, surely
from .clients import pagers
from .cluster import PORTS, Regions
from .faults import Faults
from .history import History
from .operators import Operators
from .record import is_settled
from .robots import Robots
from .world import REGIONS, WINDOW_MS, slow_down, write_world

SLOWER = 5  # That gives windows of 10 s.
PATIENCE_S = 1800
CHECKS = {
    "right": "every window ends as a Violation just if the trace breaks it",
    "tolerant": "no Clear that the tolerance puts in doubt, and no doubt beyond it",
    "paged": "each side pages during the cut",
    "orders": "each side takes its own orders during the cut",
}


def main() -> int:
    parser = argparse.ArgumentParser(prog=f"python3 -m {__package__}.days", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, or a history to judge again")
    parser.add_argument("--hours", type=int, default=72)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=19000, help=f"the first of {PORTS}")
    options = parser.parse_args()
    history = History(options.folder.resolve())
    if not options.folder.exists():
        _record(history, options)
    tally = _judge(history)
    tally.report(CHECKS)
    return tally.exit_code()


def _record(history: History, options: argparse.Namespace) -> None:
    regions, files = REGIONS[:2], history.folder / "fleet"
    ends = now_ms() // (SLOWER * WINDOW_MS) * (SLOWER * WINDOW_MS)
    span = range(ends - options.hours * 3_600_000 // SLOWER, ends)
    write_world(files, regions, span, options.seed, most_sites=2)
    slow_down(files, span, SLOWER)
    with closing(Regions(history.folder / "cluster", regions, options.base_port)) as cluster:
        cluster.create(files / "mission.yaml")
        operators, robots = Operators(cluster, history), Robots(cluster, history)
        pager = pagers(options.base_port + PORTS - 1, history)
        Thread(target=pager.serve_forever, daemon=True).start()
        operators.add_pagers(pager.server_port)
        with cluster.cut_off(regions[0]):
            try:
                robots.start()
                Faults(cluster, robots, operators, options.seed, 0).crash(regions[0])
                robots.stop()
                robots.start()
                robots.await_end(PATIENCE_S)
            finally:
                robots.stop()
            for region in regions:
                operators.work(region, cut_off="")
        healed = now_ms()
        history.note("run", {"healed": healed})
        wait_until(lambda: is_settled(cluster), "the last verdicts", PATIENCE_S)
        print(f"{time.strftime('%T')} settled {(now_ms() - healed) // 1000} s after the healing")
        for side in regions:
            lines, _ = cluster.api(cluster.serving(side)[0]).stream("verdicts")
            history.note("verdicts", {"side": side, "lines": list(map(json.loads, lines))})


def _judge(history: History) -> Tally:
    tally, fleet = Tally(), Fleet(history.folder / "fleet")
    (run,) = history.read("run")
    answers: defaultdict[tuple[str, ...], set[int]] = defaultdict(set)
    for poll in history.read("verdicts"):
        for line in poll["lines"]:
            answers[poll["side"], line["rule"], line["place"], line["answer"]].update(
                range(epoch_ms(line["from"]), epoch_ms(line["to"]), fleet.window)
            )
    events = events_by_place(fleet)
    for rule in fleet.rules.values():
        for place in rule.places.values():
            subject = rule.name, place.name
            broken, doubtful, may_be_doubted = (
                broken_windows(fleet, rule, place, pieces(fleet, rule, place, events[subject]))
                for pieces in (pieces_of, surely, at_most)
            )
            for side in REGIONS[:2]:
                violated, clear = (answers[side, *subject, word] for word in ("violation", "clear"))
                for window in fleet.windows():
                    about = side, subject, window
                    tally.expect("right", (window in violated) == (window in broken), *about)
                    holds = window not in doubtful if window in clear else window in may_be_doubted
                    tally.expect("tolerant", holds, *about)
    for side in REGIONS[:2]:
        pages = [page for page in history.read("pages") if page["shown"] < run["healed"]]
        tally.expect("paged", any((p["side"], p["kind"]) == (side, "breach") for p in pages), side)
    for order in history.read("orders"):
        tally.expect("orders", order["exit"] == order["owed"], order)
    return tally


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(INCOMPLETE))  # So that the nodes are stopped.
    sys.exit(main())
