#!/usr/bin/env python3
"""South's admin cannot end a permit at south's zone if its holder is north's, and is told that another order came between.

No plan waits, and no other order was given. `--control`: the holder is south's.
"""

import json

from rig import CONTROL, at, iso, main, square, wait


def trial(rig):
    rig.row("x", "north", at(0))
    rig.row("y", "south", at(20))
    rig.rule("radio", "budget", {"yard": ("south", square(0))}, under=100, within="4s")
    holder = "y" if CONTROL else "x"
    rig.permits = [("job", "radio", "yard", holder, iso(rig.starts), iso(rig.starts + 3_600_000))]
    rig.up()
    added = rig.order("access", "add", "sam", "--role", "admin", "--region=south", "--json")
    token = rig.folder / "sam.token"
    token.write_text(json.loads(added.stdout.splitlines()[0])["token"])
    his = "--region=south", "--token-file", token
    wait(lambda: rig.command("permit", "list", *his).returncode == 0, "his token to work")
    ended = rig.order("permit", "end", "job", *his, ok=None)
    if ended.returncode:
        words = "--rule=radio", "--place=yard", "--agents=y", "--from=now", "--to=+1h"
        rig.order("permit", "add", "own", *words, *his, ok=None)
    return ended.returncode, f"exit {ended.returncode}: {ended.stderr.strip()[:250]}"


main(trial)
