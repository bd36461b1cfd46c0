#!/usr/bin/env python3
"""A node is cut off while another is drained, and Violations come late.

Of four busy nodes n3 is drained, and n1 is cut off 3 s later. Each Violation must still be shown
within 5 s. The control cuts nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import Run, SetUpFailed, conclude, now
from waits import AGENTS, late_since


def play(is_control):
    with (
        Run(seed=4634, duration=60, lead=35, agents=AGENTS, nodes=4, polls=False) as run,
        ThreadPoolExecutor() as beside,
    ):
        run.until(20)
        began = now()
        drain = beside.submit(run.order, "cluster", "drain", "n3")
        run.until(23)
        with run.cut(*(() if is_control else (1,))):
            run.until(40)
        if drain.result().returncode:
            raise SetUpFailed("the drain failed")
        return late_since(run, 20, began)


conclude(play)
