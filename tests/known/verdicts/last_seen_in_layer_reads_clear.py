#!/usr/bin/env python3
"""A drone that was last seen inside a forbidden layer blocks nothing there, if its roster row says it flies lower.

1. The layer from 60 to 120 m over `approach` may hold nobody. d-1 has `max_height` 50, and hovers there at 100 m.
   The cluster has all that, sealed: it shows Violations of the layer and of `max_height`.
2. d-1's radio is jammed just after a marker. It stays where it is.
3. In a trace for `check`, it loses its fix there instead, for 16 s.

Expected: Unknown, naming d-1. A bound that the last sealed fix has broken says nothing of where
the agent goes next, as with `area` and `range`. With --control its `max_height` is 150.
"""

import time

from rig import CONTROL, Agent, at, main, now, sleep_until, square, wait


def trial(rig):
    rig.row("d-1", at(0), max_height=150 if CONTROL else 50)
    rig.rule(
        "layer",
        "occupancy",
        {"approach": square(0)},
        at_most=0,
        heights={"from": "60m", "to": "120m", "above": "ground"},
    )

    fix = dict(zip(("lat", "lon"), at(0)), agl=100)
    events = [
        {
            "agent": "d-1",
            "t": rig.starts + t,
            "type": "position",
            **({} if 4000 <= t < 20_000 else fix),
        }
        for t in range(0, 30_000, 500)
    ]
    _, records = rig.check(events)
    print("check, with no fix from +4 to +20 s:")
    rig.show(checked := [v for v in records if v["rule"] == "layer"])

    rig.up()
    drone = Agent(rig, "d-1", at(0))
    drone.fields = {"agl": 100}
    jam = (now() // rig.window + 2) * rig.window
    for t in range(rig.starts, jam, 500):
        sleep_until(t)
        drone.record(t=t)
        drone.mark(t)
        drone.deliver()
    sleep_until(jam + 100)
    drone.mark(jam)
    drone.deliver()
    wait(
        lambda: rig.verdict("layer", "approach", jam - 1).get("evidence") == "complete",
        "the last sealed window",
    )
    time.sleep(15)

    print("the cluster, jammed from %+d s:" % ((jam - rig.starts) / 1000))
    rig.show(rig.verdicts("layer"))
    print(
        rig.run("explain", "layer", "approach", jam + 10_000, "--cluster", rig.cluster).stdout,
        end="",
    )
    jammed = rig.verdict("layer", "approach", jam + 10_000)["answer"]
    fixless = any(v["answer"] == "clear" for v in checked)
    return (
        jammed == "clear" or fixless,
        f"10 s into the jam the layer is {jammed}; with no fix, check {'says' if fixless else 'gives no'} Clear",
    )


main(trial)
