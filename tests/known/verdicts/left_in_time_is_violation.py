#!/usr/bin/env python3
"""A parked robot leaves before its time is up, and the zone gets a Violation that stays.

Each robot says `off` for an hour in its own zone, marks that, and drives out early.
Default: 15 ms before the breach, no fault. It counts only if the exit was acknowledged before the breach.
--kill: 100 to 800 ms before, and one node is killed just before the exit (each in turn; --pause stops it for 2 s).
--control: the same margins as --kill, and no fault.
Run from the product's root, with PORTS set.
"""

import os
import signal
import sys
import threading

from rig import CONTROL, Agent, at, main, now, sleep_until, square

KILL, PAUSE = "--kill" in sys.argv, "--pause" in sys.argv
MARGINS = (100, 200, 400, 800) if KILL or PAUSE or CONTROL else (15, 15, 15, 15)
EXITS = (13_050, 23_050, 33_050) if KILL or PAUSE else (13_050, 14_160, 15_270)


def trial(rig):
    rig.starts = start = (now() + 22_000) // 10_000 * 10_000
    cases, zones = [], {}
    for leaves in EXITS:
        for form in ("seconds", "for"):
            for margin in MARGINS:
                for squad in range(3):
                    i, seconds = len(cases), leaves // 1000 - 2
                    x, y = i % 9 * 5000, i // 9 * 5000
                    name, rule = f"g{i}", f"{form}{seconds}"
                    since = leaves + margin - seconds * 1000 + (form == "seconds")
                    cases.append(
                        dict(
                            name=name,
                            rule=rule,
                            x=x,
                            y=y,
                            since=since,
                            leaves=leaves,
                            margin=margin,
                        )
                    )
                    zones.setdefault((form, seconds), {})[name] = square(x, y)
                    rig.row(name, at(x + 52, y), max_speed=30, squad=f"s{squad}")
    for (form, seconds), places in zones.items():
        if form == "for":
            rig.rule(f"for{seconds}", "occupancy", places, at_most=0, **{"for": f"{seconds}s"})
        else:
            rig.rule(
                f"seconds{seconds}", "budget", places, sum="seconds", under=seconds, within="60s"
            )
    rig.up()
    end = (EXITS[-1] // 10_000 + 1) * 10_000

    def robot(c):
        g = Agent(rig, c["name"])
        g.node = (EXITS.index(c["leaves"]) + 1) % 3  # Never the node that fails as it leaves.
        sleep_until(start + c["since"])
        g.record(
            "off", t=start + c["since"], where=at(c["x"] + 49, c["y"]), until=start + 3_600_000
        )
        g.deliver()
        sleep_until(start + 10_000)
        g.mark(start + 10_000)
        g.deliver()
        if KILL:
            sleep_until(start + c["leaves"] - 1000)
            g.hang_up()
            g._connect()
        sleep_until(start + c["leaves"])
        g.record(t=start + c["leaves"], where=at(c["x"] + 52, c["y"]))
        g.deliver()
        c["acked"] = now() - start - c["leaves"]
        sleep_until(start + end)
        g.mark(start + end)
        g.deliver()

    for c in cases:
        threading.Thread(target=robot, args=(c,), daemon=True).start()
    for i, leaves in enumerate(EXITS if KILL or PAUSE else ()):
        pid = rig.pid(f"n{i + 1}")
        sleep_until(start + leaves - 10)
        os.kill(pid, signal.SIGKILL if KILL else signal.SIGSTOP)
        time_up = start + leaves + 2000
        sleep_until(time_up)
        rig.run("cluster", "up", rig.cluster) if KILL else os.kill(pid, signal.SIGCONT)
    sleep_until(start + end + 4000)
    broken = {
        v["place"]: v
        for v in rig.verdicts(to=start + end)
        if v["answer"] == "violation" and v["rule"] != "limits"
    }
    false = [
        c for c in cases if c["name"] in broken and (KILL or PAUSE or c["acked"] < c["margin"])
    ]
    for c in false:
        print(
            f"left {c['margin']} ms early, acknowledged after {c.get('acked')} ms:",
            rig.brief(broken[c["name"]]),
        )
    checked = sum(v["answer"] == "violation" and v["rule"] != "limits" for v in rig.check()[1])
    sums = sum(c["rule"].startswith("seconds") for c in false)
    return (
        false,
        f"of {len(cases)} that left in time, {sums} break `seconds` and {len(false) - sums} `for`; check finds {checked}",
    )


main(trial, window=10_000)
