#!/usr/bin/env python3
"""After a large region is taken over and resumed, its backlog holds up live Violations.

Two regions carry the fleet. One is destroyed, taken over and resumed. Each Violation that is
provable after that must be shown within 5 s. The control loses no region.
"""

import time

from rig import Run, SetUpFailed, conclude, now
from waits import AGENTS, late_since


def play(is_control):
    with Run(
        seed=1106,
        duration=100,
        lead=45,
        agents=AGENTS,
        preset="regions",
        regions=2,
        relays=False,
        polls=False,
    ) as run:
        run.until(25)
        if not is_control:
            run.note("lose region-2")
            run.kill(4, 5, 6)
            run.until(35)
            for order in ("take-over", "region-2"), ("resume", "--region=region-2"):
                while run.order("cluster", *order).returncode:
                    if now() > run.live + 90_000:
                        raise SetUpFailed(f"{order[0]} is refused")
                    time.sleep(1)
        return late_since(run, 25, now())


conclude(play)
