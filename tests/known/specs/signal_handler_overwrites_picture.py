#!/usr/bin/env python3
"""A signal handler that stops a source cleanly writes over the picture that was being recorded, and its site is Clear. It needs strace.

Python runs a handler on the main thread, so the source's re-entrant lock lets it into the middle of another call.

1. A robot's program records fixes and pictures, on a card whose syncs take 100 ms. On SIGTERM it records `off`, closes and exits.
2. It takes a picture over a protected site. SIGTERM comes when that line is in its file, while `record` waits for the sync.
3. The program starts again. Its agent runs throughout.

Expected: the picture is stored, or its time is in doubt. No Clear follows it.
Control: SIGTERM comes a second later.
"""

from rig import *

PROGRAM = """
import select, signal
source = Source("main", concerns=["position", "collect:imagery"], **PLACES)

def stop(*_):
    source.record("off", **HERE)
    source.flush(5)
    source.close()
    sys.exit(0)

signal.signal(signal.SIGTERM, stop)
print(os.getpid())
while True:
    source.record("position", **HERE)
    if select.select([sys.stdin], [], [], 0.2)[0] and sys.stdin.readline():
        source.record("collect", kind="imagery", **HERE)
"""
SLOW_CARD = [
    "strace",
    "-o",
    os.devnull,
    "-e",
    "trace=fdatasync",
    "-e",
    "inject=fdatasync:delay_exit=100000",
]


def trial(rig):
    rig.up()
    rig.agent()
    program = rig.program(PROGRAM, under=SLOW_CARD)
    pid = int(program.stdout.readline())
    rig.await_clear()
    print("shoot", file=program.stdin, flush=True)
    need(
        wait_for(
            lambda: b'"type":"collect"' in (rig.folder / "sources/main.lines").read_bytes(),
            20,
            0.002,
        ),
        "no picture was taken",
    )
    taken = now()
    time.sleep(1 if CONTROL else 0)
    os.kill(pid, signal.SIGTERM)
    program.wait(30)
    rig.program(PROGRAM)
    wait_for(lambda: {"clear", "violation"} & set(rig.answers("photos", taken + 8000)), 60, 2)
    answers = rig.answers("photos", taken, taken + 10_000)
    doubts = [one for one in rig.events("blind") if one["until"] > taken - 2000]
    return "clear" in answers, (
        f"{len(rig.events('collect'))} of 1 pictures and {len(doubts)} doubts are stored, "
        f"and from the picture on the site is {brief(answers)}"
    )


main(trial)
