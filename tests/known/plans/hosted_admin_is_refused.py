#!/usr/bin/env python3
"""An admin of a region that north's nodes serve is refused parts of her own key commands.

`key rotate --region east` exits 2. `key revoke` commits, but then exits 2 and lists no Clears. `--control`: she is north's admin too.
"""

import json

from rig import CONTROL, at, main, square, wait


def trial(rig):
    for name, region, east in ("n", "north", 0), ("s", "south", 6000), ("e", "east", -3000):
        rig.row(name, region, at(east))
    zones = {"nz": ("north", square(0)), "sz": ("south", square(6000))}
    rig.rule("radio", "budget", zones, under=100, within="4s")
    rig.up()
    regions = ["--region=east"] + ["--region=north"] * CONTROL
    added = rig.order("access", "add", "ada", "--role", "admin", *regions, "--json")
    token = rig.folder / "ada.token"
    token.write_text(json.loads(added.stdout)["token"])

    def give(*words):
        return rig.order("key", *words, "--token-file", token, ok=None)

    wait(lambda: give("rotate", "e").returncode == 0, "her first rotation")
    answers = give("rotate", "e", "--region", "east"), give("revoke", "e", "--stolen", "now")
    refused = ["may not see north" in done.stderr for done in answers]
    return any(refused), f"the rotation and the revocation are refused: {refused}"


main(trial)
