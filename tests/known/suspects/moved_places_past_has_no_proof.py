#!/usr/bin/env python3
"""After a place is moved to another home, its earlier Violation can be neither explained nor proved.

Steps: south owns a site at the border, and its robot breaks the rule there. The site is removed, and added again with `region: north`,
as docs/cluster/regions.md says. Nothing fails.

Expected (a sealed Violation is provable for ever): `explain` and `prove` exit 0. --control adds it again in south.
"""

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(-150), kinds="imagery radio")
    rig.row("s-1", "south", at(20), kinds="imagery radio")
    sites = {
        "mill": ("north", point(-350)),
        "quay": ("south", point(250)),
        "gate": ("south", point(0)),
    }
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="4s")
    rig.up()
    robot = rig.fleet()["s-1"]
    rig.await_clear("south", "jigsaw", "gate")
    with robot.lock:
        broken = now() + 1000
        for kind in "imagery", "radio":
            robot.record("collect", kind=kind)
    del sites["gate"]
    sleep_until(rig.apply() + 1000)
    sites["gate"] = "south" if CONTROL else "north", point(0)
    sleep_until(rig.apply() + 4000)
    asked = {
        side: rig.ask(side, "explain", rule="jigsaw", place="gate", at=broken)[0]
        for side in rig.nodes
    }
    prove = rig.command("prove", "jigsaw", "gate", broken, "--out", rig.folder / "proof.jsonl.gz")
    return prove.returncode or set(asked.values()) != {
        200
    }, f"/v1/explain gives {asked}; `prove` exits {prove.returncode}: {prove.stderr.strip()[:70]!r}"


main(trial)
