#!/usr/bin/env python3
"""Both sides of a cut add an agent of one name. `agent show` then silently takes one of them.

Expected: a refusal that names both, as for orders. `--control` calls north's `extra`.
"""

import csv
import time

from rig import CONTROL, now_ms, play


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.cut("north")
    for region, name in ("north", "extra" if CONTROL else "spare"), ("south", "spare"):
        files = t.dir / region
        t.ask("mission", "export", files, "--region", region)
        rows = list(csv.DictReader((files / "roster.csv").open()))
        rows.append(rows[0] | {"agent": name, "key": ""})
        with (files / "roster.csv").open("w") as out:
            table = csv.DictWriter(out, rows[-1].keys())
            table.writeheader()
            table.writerows(rows)
        t.order("mission", "apply", files / "mission.yaml", "--region", region)
    t.heal()
    time.sleep(8)
    done = t.ask("agent", "show", "spare", ok=False)
    return (
        done.returncode == 0 and " in south" not in done.stdout + done.stderr,
        f"exit {done.returncode}: {done.stdout[:80]!r}",
    )


play(steps)
