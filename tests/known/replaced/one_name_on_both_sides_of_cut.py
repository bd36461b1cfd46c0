#!/usr/bin/env python3
"""Both sides of a cut add a place of one name. Afterwards `explain` calls a broken place Clear, and the export cannot be applied.

Steps: two regions, 50 km apart. In a cut each adds cells called `camp` and `hut`. North's `camp` and south's `hut` are too full.
The link comes back. `explain` is asked for both names. The mission is exported, and applied as a dry run.

Expected: no answer says only Clear, and the cluster can read its own export, if need be after the steps that a refusal names.
--control gives south's cells other names.
"""

import sys
from pathlib import Path

import protocol_5

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path("../shared/bugs/suspects").resolve()))

from plain import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("n-2", "north", at(10))
    rig.row("s-1", "south", at(50000))
    rig.row("s-2", "south", at(50010))
    first = {"yard": ("north", square(200)), "quay": ("south", square(50200))}
    rig.rule("crowding", "occupancy", first, at_most=1)
    rig.up()
    rig.fleet()
    rig.await_clear("south", "crowding", "quay")
    rig.cut("north")
    camp, hut = ("tent", "barn") if CONTROL else ("camp", "hut")
    for side, added in ("north", {"camp": 0, "hut": -200}), ("south", {camp: 49800, hut: 50000}):
        rig.rules["crowding"]["places"] = first | {
            name: (side, square(east)) for name, east in added.items()
        }
        if not rig.apply("--region", side, ok=(0,) if CONTROL else (0, 2, 4)):
            return False, "an order is refused in the cut"
    rig.heal()
    time.sleep(15)
    said = [rig.command("explain", "crowding", name, now() - 5000).stdout for name in ("camp", hut)]
    hidden = sum("CLEAR" in words and "VIOLATION" not in words for words in said)
    first_try = rig.command("mission", "export", rig.folder / "first")
    if first_try.returncode:
        if "--region south" not in first_try.stderr:
            return True, f"the export is refused with no way out: {first_try.stderr}"
        rig.command("mission", "export", rig.folder / "own", "--region", "south")
        places = rig.folder / "own/crowding.geojson"
        places.write_text(places.read_text().replace("camp", "tent").replace("hut", "barn"))
        files = places.with_name("mission.yaml")
        renamed = rig.command("mission", "apply", files, "--region", "south", "--reason", "a trial")
        if renamed.returncode:
            return True, f"the way out fails: {renamed.stderr}"
    whole = export(rig, "all")
    names = [
        (whole / "crowding.geojson").read_text().count(n) for n in ("camp", "hut", "tent", "barn")
    ]
    applied = rig.command("mission", "apply", whole / "mission.yaml", "--dry-run").stderr
    return (
        hidden or names != [1] * 4 or "duplicate name" in applied,
        f"`explain` says only Clear for {hidden} of 2 broken cells; the export has each cell {names} times",
    )


main(trial)
