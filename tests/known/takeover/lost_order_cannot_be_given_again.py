#!/usr/bin/env python3
"""After a take-over, a lost change of the mission cannot be given again, and a Violation that was shown becomes Clear.

1. Two regions that share nothing. North is cut off. Its operators lower their own zone's budget from 100 to 50.
2. A robot emits 70 there, and north shows the Violation. North burns.
3. `cluster take-over north`. The agent is left running, and follows, as regions.md says.
4. The order is given again with the `--from` that it had, before `cluster resume`, as regions.md and operations.md say.
5. `cluster resume`.

Expected (promise 7: "the region decides nothing until resume"; "repeat any orders"): step 4 exits 0, and the
window is a Violation again. It must never read Clear.
`--control` has the agent stopped from the fire until after step 4. `--restore` restores north's backup in place of step 3.
"""

import re
import sys
import time

from rig import CONTROL, iso, ms, now_ms, play, say, until

NORTH = "n1", "n2", "n3"


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    restoring = "--restore" in sys.argv
    if restoring:
        t.order("cluster", "backup", t.dir / "monday", "--region", "north")
    t.await_mirror("n1")
    t.cut("north")

    zones = t.files / "zones.geojson"
    zones.write_text(
        zones.read_text().replace('{"region": "north"}', '{"region": "north", "under": 50}')
    )
    words = "mission", "apply", t.files / "mission.yaml", "--region", "north"
    first = t.order(*words)
    since = ms(re.search(r"version \d+ from (\S+)", first.stdout)[1])
    time.sleep(max(0, since + 5000 - now_ms()) / 1000)
    broken = now_ms()
    t.robots["north-1"].send(type="emit", amount=70)
    shown = ms(t.await_answer("n1", "north-zone", "violation", broken)["from"])
    say(f"the budget is 50 from {iso(since)}, and north shows a Violation from {iso(shown)}")
    time.sleep(6)

    if CONTROL:
        t.robots["north-1"].kill()
    t.kill(*NORTH)
    t.wipe(*NORTH)
    t.heal()
    if restoring:
        for node in NORTH:
            t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
        t.start(*NORTH)
    else:
        t.take_over("north")
    if not CONTROL:
        until(
            lambda: any(e["type"] == "emit" for e in t.stream("n4", "evidence?agent=north-1")),
            60,
            "the agent to follow",
        )
    time.sleep(5)
    (t.files / "mission.seen").unlink(missing_ok=True)
    again = t.order(*words, "--from", iso(since), "--overwrite", ok=False)
    say(f"the order again: exit {again.returncode}: {(again.stdout + again.stderr).strip()[-200:]}")
    if CONTROL:
        t.start_robots("north-1")
    t.resume("north")

    def record():
        return t.windows("n4", "place=north-zone").get(("north-zone", shown), {})

    until(lambda: record().get("answer") in ("clear", "violation"), 60)
    now = record()
    if now.get("answer") == "violation" and not again.returncode:
        return False, "the order was taken again, and the Violation stands"
    return True, (
        f"the lost order exits {again.returncode} ('{again.stderr.strip()[-110:]}'), and the Violation that north had shown "
        f"is now {now.get('answer')}, evidence {now.get('evidence')}, contradicted {now.get('contradicted', False)}"
    )


play(steps)
