#!/usr/bin/env python3
"""To an admin of east and of north, whose nodes serve it, `key clears` says that no Clear rests on an eastern key.

`--control`: she is not confined.
"""

import json

from rig import CONTROL, Agent, SetupFailed, at, main, square, wait


def trial(rig):
    zones = {}
    for name, region, east in ("n", "north", 0), ("s", "south", 6000), ("e", "east", -3000):
        rig.row(name, region, at(east))
        zones[name + "z"] = region, square(east)
    rig.rule("radio", "budget", zones, under=100, within="4s")
    rig.up()
    for name in rig.roster:
        agent = Agent(rig, name)
        agent.home = "north" if agent.home == "east" else agent.home
        agent.go_live()
    regions = [] if CONTROL else ["--region=east", "--region=north"]
    added = rig.order("access", "add", "ada", "--role", "admin", *regions, "--json")
    token = rig.folder / "ada.token"
    token.write_text(json.loads(added.stdout)["token"])
    rig.await_clear("north", "radio", "ez")

    def ask(*options):
        return rig.command("key", "clears", "e", "--from", "-60s", *options)

    wait(lambda: ask("--token-file", token).returncode == 0, "her token to work")
    if "at ez" not in ask().stdout:
        raise SetupFailed("no Clear rests on the key")
    hers = ask("--token-file", token)
    return "at ez" not in hers.stdout, hers.stderr.strip()


main(trial)
