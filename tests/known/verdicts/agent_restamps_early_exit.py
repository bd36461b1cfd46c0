#!/usr/bin/env python3
"""A robot with `jigsaw agent run` ends its `off` a little before `until`, and before the breach, and still gets a Violation.

No fault. Its `until` is 100 ms after the breach would be. It leaves 150 or 300 ms before the breach.
With --control the `until` is an hour away. Run from the product's root, with PORTS set.
"""

import json
import subprocess
import threading

from rig import CONTROL, JIGSAW, at, main, now, sleep_until, square

BREACH = 15_500


def trial(rig):
    rig.starts = start = (now() + 22_000) // 10_000 * 10_000
    cases = [
        (f"g{i}", i * 5000, ("seconds", "for")[i % 2], (150, 300)[i // 2 % 2]) for i in range(8)
    ]
    zones = lambda form: {name: square(x) for name, x, own, _ in cases if own == form}
    for name, x, _, _ in cases:
        rig.row(name, at(x + 70), max_speed=100, key="")
    rig.rule("seconds", "budget", zones("seconds"), sum="seconds", under=15, within="60s")
    rig.rule("for", "occupancy", zones("for"), at_most=0, **{"for": "15s"})
    rig.up()
    agents = []

    def robot(name, x, _, margin):
        words = [JIGSAW, "agent", "run", name, "--cluster", rig.cluster]
        agents.append(
            agent := subprocess.Popen(
                words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True
            )
        )
        until = {"type": "off", "until": start + (3_600_000 if CONTROL else BREACH + 100)}
        lines = [(t, 70, {}) for t in range(-3000, 500, 500)] + [(500, 45, until)]
        for t, east, more in lines + [(t, 70, {}) for t in range(BREACH - margin, 23_000, 500)]:
            sleep_until(start + t)
            lat, lon = at(x + east)
            print(
                json.dumps({"t": start + t, "type": "position", "lat": lat, "lon": lon, **more}),
                file=agent.stdin,
                flush=True,
            )

    try:
        for case in cases:
            threading.Thread(target=robot, args=case, daemon=True).start()
        sleep_until(start + 24_000)
        verdicts = rig.verdicts(to=start + 20_000)
        rig.show(v for v in verdicts if v["answer"] == "violation")
        print(
            *rig.run(
                "evidence", "--agent", "g2", "--json", "--cluster", rig.cluster
            ).stdout.splitlines()[6:12],
            sep="\n",
        )
    finally:
        for agent in agents:
            agent.kill()
    false = [v for v in verdicts if v["answer"] == "violation" and v["rule"] != "limits"]
    return false, f"{len(false)} of {len(cases)} robots that left in time have a Violation"


main(trial, window=10_000)
