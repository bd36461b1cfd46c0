#!/usr/bin/env python3
"""Violations come late while nodes that share their cores are upgraded one at a time.

Each node of a busy cluster restarts as soon as `cluster ready` allows it. They begin on the launcher
that OLD names, or else on this one. Each Violation must still be shown within 5 s. The control restarts none.
"""

import os
import signal

from rig import JIGSAW, Run, SetUpFailed, conclude, now
from waits import AGENTS, late_since


def play(is_control):
    program = os.environ.get("OLD", JIGSAW)
    with Run(
        seed=7009, duration=90, lead=35, agents=AGENTS, relays=False, polls=False, program=program
    ) as run:
        run.until(20)
        began = now()
        for node in () if is_control else (1, 2, 3):
            if run.command("cluster", "ready").returncode:
                raise SetUpFailed(f"the cluster is not ready for n{node}'s turn")
            run.note(f"restart n{node}")
            run.kill(node, by=signal.SIGTERM)
            run.start(node)
        return late_since(run, 20, began)


conclude(play)
