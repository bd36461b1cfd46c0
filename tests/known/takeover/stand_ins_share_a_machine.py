#!/usr/bin/env python3
"""A take-over puts two of three copies on one machine, and leaves them there. One crash then stops the region.

1. Two regions. South's node n6 is restarting just when north burns and is taken over. It comes back, with its disk.
2. `cluster resume`. After 20 s more, `cluster ready` says that any one node may be stopped.
3. The machine of south that runs the most stand-ins is killed, and a robot of north then breaks a budget.

Expected ("Verdicts go on while one machine is out"; promises 1 and 4): the Violation is shown. It is also right
if the take-over is refused until n6 is back, or if `cluster ready` does not say that it is safe.
`--control` has n6 back before the take-over.
"""

import time
from collections import Counter

from rig import CONTROL, now_ms, play, say


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    t.burn("n1", "n2", "n3")
    t.kill("n6")
    if CONTROL:
        t.start("n6")
        t.await_ready("n6")
    taken = t.take_over("north", ok=CONTROL)
    say(taken.stdout.strip(), taken.stderr.strip())
    if not CONTROL:
        t.start("n6")
        t.await_ready("n6")
    if taken.returncode:
        t.take_over("north")
    t.resume("north")
    t.await_answer("n6", "north-zone", "clear", now_ms())
    time.sleep(20)
    ready = t.ask("cluster", "ready", "--wait", 30, ok=False)
    if ready.returncode:
        return False, f"cluster ready does not call it safe: {ready.stderr.strip()[-200:]}"
    status = t.lines("status")[0]
    stand_ins = [
        node["node"]
        for node in status["nodes"]
        if "@" in node["node"] and node["state"] == "serving"
    ]
    host = Counter(name.split("@")[-1] for name in stand_ins).most_common(1)[0][0]
    t.kill(host)
    broken = now_ms()
    t.robots["north-1"].send(type="emit", amount=150)
    other = next(node for node in ("n6", "n5") if node != host)
    if t.await_answer(other, "north-zone", "violation", broken, seconds=40, must=False):
        return False, f"north decides on without {host}; its stand-ins are {stand_ins}"
    return True, (
        f"the stand-ins are {stand_ins}; status was short of copies for {status['short_of_copies']}, and cluster ready "
        f"exited 0. With {host} alone down, north's breach is not shown after 40 s"
    )


play(steps)
