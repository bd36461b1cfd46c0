#!/usr/bin/env python3
"""A forked worker that never touches a source keeps it locked, so a crashed program cannot send what it kept.

1. A robot's program opens a source, and gives one job to a `ProcessPoolExecutor`, which forks as Python does on Linux.
2. Its agent is killed. The program records a picture over a protected site, and is then killed too. Its idle worker lives on.
3. The agent starts again. The program is started again once a second, for 20 s.

Expected: the program opens its source and sends the picture, and the site is a Violation.
Control: the pool is one of threads.
"""

from rig import *

PROGRAM = """
import concurrent.futures as futures, multiprocessing, select
try:
    source = Source("main", concerns=["position", "collect:imagery"], **PLACES)
except OSError as error:
    print(error.strerror)
    sys.exit(1)
pool = futures.ThreadPoolExecutor(1) if CONTROL else futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
pool.submit(abs, -1).result()
print("open")
while True:
    source.record("position", **HERE)
    if select.select([sys.stdin], [], [], 0.2)[0] and sys.stdin.readline():
        source.record("collect", kind="imagery", **HERE)
        print(now())
"""


def trial(rig):
    rig.up()
    agent, program = rig.agent(), rig.program(PROGRAM)
    need(program.stdout.readline() == "open\n", "the program did not start")
    rig.await_clear()
    agent.kill()
    time.sleep(1)
    print("shoot", file=program.stdin, flush=True)
    taken = int(program.stdout.readline())
    program.kill()
    program.wait()
    rig.agent()
    starts = []

    def opens():
        starts.append(again := rig.program(PROGRAM))
        again.said = again.stdout.readline().strip()
        return again.said == "open"

    opened = wait_for(opens, 20, 1)
    wait_for(lambda: "violation" in rig.answers("photos", taken), 40 if opened else 5, 2)
    answers = rig.answers("photos", taken, taken + 10_000)
    need(not opened or "violation" in answers, "the program runs again, but no Violation came")
    return (
        not opened,
        f"start {len(starts)} of the program said '{starts[-1].said}', and from the picture on the site is {brief(answers)}",
    )


main(trial)
