#!/usr/bin/env python3
"""`act` does not time an `async def`, so a picture that is taken 4 s after its record, over a protected site, leaves that Clear.

Calling such a function only makes a coroutine, which `act` returns at once. MAVSDK's Python calls are all of this kind.

1. A program that records first flies at 20 m/s towards a protected site. Its sensor range is 50 m.
2. At 80 m it runs `await source.act(shoot, "collect", ...)`. The camera is slow to wake, and the shutter trips 4 s later.

Expected: that time is in doubt, or `act` refuses such a function. No Clear follows the picture.
Control: `shoot` is a plain function, and as slow.
"""

from rig import *

PROGRAM = """
import asyncio, threading
leaves = now() + 10**7
here = lambda: {**HERE, "lon": HERE["lon"] + min(max((now() - leaves) * 0.02, 0) - 80, 0) / 65_574}
navigation = Source("navigation", concerns=["position"], **PLACES)
camera = Source("camera", concerns=["collect:imagery"], records_first=True, **PLACES)

def fly():
    while True:
        navigation.record("position", **here())
        camera.idle(0.2)

def shoot():
    time.sleep(4)
    return now()

async def shoot_async():
    await asyncio.sleep(4)
    return now()

async def work():
    global leaves
    sys.stdin.readline()
    leaves = now()
    for _ in range(3):
        try:
            done = camera.act(shoot if CONTROL else shoot_async, "collect", kind="imagery", **here())
            return print("taken", done if CONTROL else await done)
        except NotRecordedError:
            pass
        except (TypeError, ValueError):
            return print("refused", now())
    print("unanswered", now())

threading.Thread(target=fly).start()
asyncio.run(work())
"""


def trial(rig):
    rig.up(east=-80)
    rig.agent()
    program = rig.program(PROGRAM)
    rig.await_clear()
    time.sleep(1)
    print("shoot", file=program.stdin, flush=True)
    outcome, taken = program.stdout.readline().split()
    if outcome == "refused":
        return False, "`act` refuses such a function"
    need(outcome == "taken", "the agent did not answer in time")
    wait_for(lambda: {"clear", "violation"} & set(rig.answers("photos", int(taken) + 8000)), 60, 2)
    answers = rig.answers("photos", int(taken), int(taken) + 8000)
    doubts = [one for one in rig.events("blind") if one["until"] > int(taken) - 4000]
    return (
        "clear" in answers,
        f"the action took 4 s; {len(doubts)} doubts are stored, and from the picture on the site is {brief(answers)}",
    )


main(trial)
