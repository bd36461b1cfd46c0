#!/usr/bin/env python3
"""A client of one's own sends over 1,024 unanswered lines again, as the manual says. If their times are not in order, an emission counts twice.

1. A program reports 600 emissions of 1 at once, and between them fixes that reach it 60 ms late. The zone's budget is 601.
2. It has not read the replies when its connection breaks. It connects again, and sends all 1,200 lines again, unchanged.

Expected: each line counts once, or is doubt. There is no Violation. --control dates the fixes in order.
"""

from borrow import borrow

borrow("clients")
from rig import *

RADIO = "{name: radio, type: budget, places: zones.geojson, under: 601, within: 1h}"
LAG = 0 if CONTROL else 60


def connect(rig):
    link, deadline = socket.socket(socket.AF_UNIX), now() + 60_000
    while link.connect_ex(str(rig.socket_of())):
        if now() > deadline:
            raise SetupError("the agent does not listen")
        time.sleep(0.1)
    return link


def trial(rig):
    rig.up([RADIO], [row(kinds="", max_emit=1000)])
    rig.agent()
    link, kept = connect(rig), []
    send = lambda line: link.sendall(json.dumps(line | {"source": "robot"}).encode() + b"\n")

    def report(**line):
        kept.append({"source_seq": len(kept) + 1, "t": now(), **at(), **line})
        send(kept[-1])

    hello = {"type": "alive", "concerns": ["position", "emit"], "clock_set": 0}
    send(hello | {"source_seq": 0, "t": now()})
    beat = Every(0.5, lambda: report(type="position"))
    rig.await_clear("radio")
    beat.stop()
    time.sleep(0.2)
    answered = len(kept)
    for _ in range(600):
        report(type="position", t=now() - LAG)
        report(type="emit", amount=1)
        time.sleep(0.02)
    time.sleep(1)
    link.close()
    link = connect(rig)
    send(hello | {"source_seq": answered, "t": kept[answered]["t"]})
    for line in kept[answered:]:
        send(line | {"clock_set": 0})
    Every(0.5, lambda: report(type="position"))
    time.sleep(10)
    stored, answers = len(rig.actions("emit")), rig.answers("radio", now() - 20_000, now() - 5000)
    return (
        stored > 600,
        f"600 emissions were made and {stored} are stored; the zone reads {brief(answers)}",
    )


main(trial)
