"""Records a regional cluster's history under faults in FOLDER, and judges it.

Exits 1 on a wrong answer, else 4 if the run was not whole, else 3 if an answer was late.
"""

import argparse
import signal
import sys
import traceback
from pathlib import Path
from statistics import median

from ..tally import INCOMPLETE
from .cluster import PORTS
from .corruptions import checks_that_cannot_fail
from .faults import FAULTS
from .history import History
from .judge import CHECKS, RegionsJudge
from .record import record


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.blackbox.regions", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, or a history to judge again")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=["cut"], help="in order")
    parser.add_argument("--regions", type=int, choices=(2, 3, 4), default=2)
    parser.add_argument("--start", type=int, default=30, help="seconds in which to get ready")
    parser.add_argument("--duration", type=int, default=80, help="seconds of load")
    parser.add_argument("--cut", type=int, default=25, help="seconds that a link's fault lasts")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=19000, help=f"the first of {PORTS}")
    parser.add_argument("--alertmanager", action="store_true", help="also page a real one")
    parser.add_argument("--corrupt", action="store_true", help="then see that each check can fail")
    options = parser.parse_args()
    if {"destroy", "mistake"} & set(options.faults[:-1]):
        parser.error("a take-over must come last, since no relay carries the stand-ins' links")
    history = History(options.folder.resolve())
    if not options.folder.exists():
        record(history, options)
    elif not history.read("run"):
        parser.error(f"{options.folder} exists, and holds no history")
    judge = RegionsJudge(history)
    judge.judge()
    judge.report(CHECKS)
    for kind, waits in judge.waits.items():
        print(f"from {kind}: {len(waits)} waits, median {median(waits)} ms, worst {max(waits)} ms")
    if options.corrupt and (blind := list(checks_that_cannot_fail(history))):
        print(f"FAILED: corrupted histories passed the checks {blind}")
        return judge.exit_code() or INCOMPLETE
    return judge.exit_code()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(INCOMPLETE))  # So that the nodes are stopped.
    try:
        sys.exit(main())
    except Exception:  # Python's own exit code would read as a wrong answer.
        traceback.print_exc()
        sys.exit(INCOMPLETE)
