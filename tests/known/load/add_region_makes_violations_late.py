#!/usr/bin/env python3
"""`cluster add-region` halts the new region's verdicts while its shard starts.

A busy cluster gives one region of the roster its own nodes. Each Violation must still be shown
within 5 s. The control adds none.
"""

import subprocess

from rig import JIGSAW, Run, SetUpFailed, conclude
from waits import AGENTS, late_since


def play(is_control):
    with Run(
        seed=7012, duration=90, lead=35, agents=AGENTS, preset="regions", relays=False, polls=False
    ) as run:
        run.until(20)
        hosts = "region-2=127.0.0.1,127.0.0.1,127.0.0.1"
        try:
            if (
                not is_control
                and run.order("cluster", "add-region", hosts, "--base-port", run.port(4)).returncode
            ):
                raise SetUpFailed("the region was not added")
            return late_since(run, 20, run.live + 20_000)
        finally:
            subprocess.run([JIGSAW, "cluster", "down", run.cluster], capture_output=True)


conclude(play)
