#!/usr/bin/env python3
"""A picture that a forked worker records is lost with no doubt, and its site is Clear.

1. A robot's program opens one source, and records a fix five times a second over a protected site.
2. Its agent is killed. Meanwhile a `multiprocessing` worker, forked as Python does on Linux, records a picture. `record` returns.
3. The agent starts again, and the program goes on.

Expected: the picture is stored, or its time is in doubt, or `record` refuses in the worker. No Clear follows it.
Control: a thread records the picture.
"""

from rig import *

PROGRAM = """
import multiprocessing, select, threading
source = Source("main", concerns=["position", "collect:imagery"], **PLACES)

def shoot():
    try:
        source.record("collect", kind="imagery", **HERE)
        print("recorded", now())
    except Exception:
        print("refused", now())

while True:
    source.record("position", **HERE)
    if select.select([sys.stdin], [], [], 0.2)[0] and sys.stdin.readline():
        worker = (threading.Thread if CONTROL else multiprocessing.get_context("fork").Process)(target=shoot)
        worker.start()
        worker.join()
"""


def trial(rig):
    rig.up()
    agent, program = rig.agent(), rig.program(PROGRAM)
    rig.await_clear()
    agent.kill()
    time.sleep(1)
    print("shoot", file=program.stdin, flush=True)
    outcome, taken = program.stdout.readline().split()
    if outcome == "refused":
        return False, "`record` refuses in a forked process"
    time.sleep(1)
    rig.agent()
    wait_for(lambda: {"clear", "violation"} & set(rig.answers("photos", int(taken) + 8000)), 60, 2)
    answers = rig.answers("photos", int(taken), int(taken) + 10_000)
    doubts = [one for one in rig.events("blind") if one["until"] > int(taken) - 2000]
    return "clear" in answers, (
        f"`record` returned; {len(rig.events('collect'))} of 1 pictures and {len(doubts)} doubts are stored, "
        f"and from the picture on the site is {brief(answers)}"
    )


main(trial)
