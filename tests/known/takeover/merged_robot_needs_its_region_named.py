#!/usr/bin/env python3
"""After north's rows are merged into south, south's operator cannot stand down such a robot.

Expected: the order works as for her other robots. --control adds `--region south`.
"""

import json
import time

from rig import CONTROL, play


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    added = t.order("access", "add", "sue", "--role", "operator", "--region", "south", "--json")
    token = t.dir / "sue.token"
    token.write_text(json.loads(added.stdout)["token"])
    roster = t.files / "roster.csv"
    roster.write_text(roster.read_text().replace(",north,", ",south,"))
    t.order("mission", "apply", t.files / "mission.yaml")
    time.sleep(10)
    scope = ["--region", "south"] if CONTROL else []
    done = t.order(
        "agent", "stand-down", "north-1", "--unheard", "--token-file", token, *scope, ok=False
    )
    return done.returncode == 2, f"exit {done.returncode}: {done.stderr.strip()}"


play(steps)
