#!/usr/bin/env python3
"""Replacing the partner's machines, as the manual says, destroys the region that they run as stand-ins.

1. Two regions. North shows a Violation, and all of it is mirrored. Its machines and its robot burn.
2. `cluster take-over north`, `cluster resume`. The stand-ins show the Violation and the events.
3. South's three nodes are replaced one at a time: `cluster add`, `cluster drain`, and only after exit 0
   ("holds nothing, and its successors have caught up") is the disk wiped.

Expected ("a drain loses nothing"; promises 1 and 7): north's events and verdicts are still
there, or a drain is refused while the node runs a stand-in. A refused drain ends the steps.
`--control` adds the nodes and drains none.
"""

import time

from rig import CONTROL, now_ms, play, say, until


def north(t):
    verdicts = t.ask("verdicts", "--place", "north-zone", "--region", "north", "--json", ok=False)
    events = t.lines("evidence", "--agent", "north-1")
    return verdicts, '"violation"' in verdicts.stdout, len(events)


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    broken = now_ms()
    t.robots["north-1"].send(type="emit", amount=150)
    t.await_answer("n1", "north-zone", "violation", broken)
    t.await_mirror("n1")
    t.robots["north-1"].kill()
    t.burn("n1", "n2", "n3")
    t.take_over("north")
    t.resume("north")
    t.await_answer("n4", "north-zone", "violation", broken)
    _, _, had = north(t)
    say(f"the stand-ins show the Violation, and {had} events of north-1")

    drained = []
    for old, new in ("n4", "n7"), ("n5", "n8"), ("n6", "n9"):
        t.add(new, "south")
        t.await_ready(new)
        if CONTROL:
            continue
        drain = t.order("cluster", "drain", old, "--wait", 60, ok=False)
        say(f"drain {old}: exit {drain.returncode}: {drain.stderr.strip()[-200:]}")
        if drain.returncode:
            break
        until(lambda: not t.pid(old), 15)
        t.burn(old)
        drained.append(old)
        time.sleep(2)

    if until(lambda: (now := north(t))[1] and now[2] >= had, 25):
        return False, f"north has its Violation and its {had} events; drained: {drained or 'none'}"
    verdicts, _, has = north(t)
    rescue = t.take_over("north", ok=False)
    say(f"verdicts: exit {verdicts.returncode}: {verdicts.stderr.strip()[-200:]}")
    return True, (
        f"each drain of {', '.join(drained)} exited 0 with 'holds nothing'. North's Violation is gone, with "
        f"{had - has} of {had} events, and take-over says: {rescue.stderr.strip()[-120:]}"
    )


play(steps)
