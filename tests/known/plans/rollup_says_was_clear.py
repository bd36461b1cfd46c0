#!/usr/bin/env python3
"""A roll-up prints an agent's Violation as "CONTRADICTED, was Clear, until a late record came". Neither is so.

In a cut, south's agent jumps to north's zone and emits. South shows its Violation at once. Then the links return.
`--control`: it emits too little to contradict north's Clear.
"""

import json
import time

from rig import CONTROL, at, iso, main, now, square, wait


def trial(rig):
    rig.row("n", "north", at(0))
    rig.row("fast", "south", at(3000), range=4000)
    zones = {"nz": ("north", square(0)), "sz": ("south", square(9000))}
    rig.rule("radio", "budget", zones, under=100, within="4s")
    rig.up()
    fast = rig.fleet()["fast"]
    rig.await_clear("north", "radio", "nz")
    rig.cut("south")
    time.sleep(2.5 - time.time() % 2)
    with fast.lock:
        acted = now()
        fast.record(t=acted, where=at(0))
        fast.record("emit", t=acted, amount=1 if CONTROL else 150)
    wait(
        lambda: rig.verdict("south", "limits", "fast", acted, region="south").get("broke"),
        "its Violation",
    )
    rig.say("shown after", now() - acted, "ms; its window ends after", 2000 - acted % 2000)
    time.sleep(6)
    rig.heal()
    time.sleep(7)
    rig.show(rig.verdicts("south", rollup="agent", name="fast"))
    rig.show(rig.verdicts("south", "limits"))
    rules = json.loads(rig.run("status", "--json", "--cluster", rig.cluster, ok=None).stdout)[
        "rules"
    ]
    rig.say([rule for rule in rules if rule["rule"] == "limits"])
    said = rig.command(
        "verdicts", "--rollup", "agent", "--from", iso(acted), "--to", iso(acted + 1)
    )
    return "was Clear" in said.stdout, " ".join(said.stdout.split())[:300]


main(trial)
