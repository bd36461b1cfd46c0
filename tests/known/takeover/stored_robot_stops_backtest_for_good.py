#!/usr/bin/env python3
"""After a take-over, one robot that was never in service makes `mission backtest` and `evidence` exit 4 for good.

1. Two regions. North's roster has a robot with `state: stored`, which has never run.
2. North burns with all mirrored. `cluster take-over`, `cluster resume`. Every verdict is Clear, before and after.
3. `mission backtest` with the mission's own files, for windows that lie wholly after the take-over, and for all time.

Expected (it prints what the rules give, and "unsealed or expired evidence gives Unknown"; a stood-down agent
"owes no markers, blocks nothing"): records, and exit 0 or 3.
`--control` leaves out the stored robot.
"""

import time

from rig import CONTROL, now_ms, play, say


def steps(t):
    t.write_mission(["north", "south"], stored=[] if CONTROL else ["north-spare"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    mission = t.files / "mission.yaml"
    before = t.ask("mission", "backtest", mission, "--from", t.starts, ok=False)
    if before.returncode not in (0, 3):
        raise RuntimeError(f"before the take-over: {before.stderr}")
    t.await_mirror("n1")
    t.burn("n1", "n2", "n3")
    t.take_over("north")
    t.resume("north")
    t.await_answer("n4", "north-zone", "clear", now_ms())
    time.sleep(25)
    failed = {}
    for since in "-10s", t.starts:
        after = t.ask("mission", "backtest", mission, "--from", since, "--json", ok=False)
        say(
            f"backtest --from {since}: exit {after.returncode}, {len(after.stdout.splitlines())} records"
        )
        if after.returncode not in (0, 3):
            failed[since] = after
    if not failed:
        return False, "backtest judges after the take-over"
    one = next(iter(failed.values()))
    return (
        True,
        f"backtest exits {one.returncode} with no record, from {list(failed)}: {one.stderr.strip()[-130:]}",
    )


play(steps)
