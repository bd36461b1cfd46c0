#!/usr/bin/env python3
"""`/v1/clears` gives a confined person the verdicts of another region's place, if one of her own places has the same name under another rule.

Steps: one cluster. North has a cell called `1`, and south a zone called `1`, 50 km away. Ada is a viewer of the north. South's zone is
broken for a moment. She asks `/v1/clears` for it.

Expected: 403 or 404, as `/v1/explain` gives, or a statement that lists no Clear. --control calls the zone `2`.
"""

from plain import *


def trial(rig):
    zone = "2" if CONTROL else "1"
    rig.row("n-1", "north", at(0))
    rig.row("s-1", "south", at(50000))
    rig.rule("crowding", "occupancy", {"1": ("north", square(0))}, at_most=1)
    rig.rule("radio", "budget", {zone: ("south", square(50000))}, under=100, within="2s")
    rig.up()
    robot = rig.fleet()["s-1"]
    ada = rig.person("ada", "viewer", "north")
    robot.record("emit", amount=150)
    time.sleep(10)
    asked = {"rule": "radio", "place": zone, "token": ada}
    statement = lambda said: base64.b64decode(json.loads(said)["statement"])
    status, said = rig.ask("north", "clears", fingerprint="0" * 64, **asked)
    empty = rig.ask(
        "north", "clears", fingerprint="0" * 64, to=rig.starts, **asked | {"token": None}
    )[1]
    explain = rig.ask("north", "explain", at=now() - 6000, **asked)[0]
    lists = status == 200 and len(statement(said)) > len(statement(empty))
    return (
        lists,
        f"for south's zone, /v1/explain gives her {explain} and /v1/clears {status}; it lists that zone's Clear windows: {lists}",
    )


main(trial, plain=True)
