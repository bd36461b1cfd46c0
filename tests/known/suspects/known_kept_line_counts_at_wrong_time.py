#!/usr/bin/env python3
"""A line that was kept while the clock was set, before the agent's first run, counts at a wrong time with no doubt.

Steps: a robot boots with its clock 20 s slow. Its own client keeps a fix each half second and an emission of 60, and gives no
`clock_set`. Another robot emits 60 in the same zone at the same moment, which breaks the budget of 100 in 4 s. The clock is then
set right, the agent runs for the first time, and the client sends what it has kept.

Expected: the window of the two emissions is not Clear. --control gives `clock_set`.
"""

from borrow import borrow

borrow("clients")
from rig import *

RADIO = "{name: radio, type: budget, places: zones.geojson, under: 100, within: 4s}"
SLOW = 20_000


def trial(rig):
    rig.up([RADIO], [row(name, kinds="", max_emit=60) for name in ("d-1", "d-2")], lead=10)
    rig.agent(name="d-2")
    other = rig.source("robot", ["position", "emit"], name="d-2")
    Every(0.5, lambda: other.record("position", **at()))
    other.flush(30)
    # The client's first line is from the mission's start, by the slow clock.
    emitted = max(now(), rig.starts + SLOW) + 6000
    until(emitted)
    other.record("emit", t=emitted, amount=60, **at())
    until(emitted + 4000)
    kept = [
        {"type": "position", "t": t - SLOW, **at()}
        for t in range(rig.starts + SLOW - 1000, now(), 500)
    ]
    kept = sorted(
        kept + [{"type": "emit", "amount": 60, "t": emitted - SLOW, **at()}],
        key=lambda line: line["t"],
    )
    set_at = now()
    rig.agent()
    link = socket.socket(socket.AF_UNIX)
    while link.connect_ex(str(rig.socket_of())):
        if now() > set_at + 60_000:
            raise SetupError("the agent does not listen")
        time.sleep(0.1)
    kept = [line | ({"clock_set": SLOW} if CONTROL else {}) for line in kept]
    hello = kept[0] | {"type": "alive", "concerns": ["position", "emit"]}
    del hello["lat"], hello["lon"]
    fresh = [{"type": "position", "t": t, **at()} for t in range(set_at, now(), 500)]
    numbers, replies = itertools.count(), link.makefile()

    def say(line):
        link.sendall(
            json.dumps(line | {"source": "robot", "source_seq": next(numbers)}).encode() + b"\n"
        )
        if not json.loads(replies.readline())["recorded"]:
            raise SetupError("a line was refused")

    for line in [hello, *kept, *fresh]:
        say(line)
    Every(0.5, lambda: say({"type": "position", "t": now(), **at()}))
    rig.await_clear("radio")
    rig.show()
    stored = [round((event["t"] - emitted) / 1000) for event in rig.actions("emit")]
    answers = rig.answers("radio", emitted + 1000, emitted + 2000)
    return (
        "clear" in answers,
        f"the emission is stored {stored} s from its true time, and the breach's windows are {brief(answers)}",
    )


main(trial)
