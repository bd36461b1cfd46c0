#!/usr/bin/env python3
"""After a restore, the lost orders cannot be repeated in the manual's order, and a Violation becomes Clear.

1. Take a backup.
2. Stand d-2 down for later: `agent stand-down d-2 --from +40s`. That is no plan, and holds up no other change.
3. Lower the zone's budget from 1,000 to 300 with `mission apply`. d-1 emits 500, which is a Violation.
4. The stand-down begins. Then all disks are lost.
5. Restore. Repeat the two orders "oldest first and plans last, each with the --from that it had". If one is refused
   and the refusal names another time for --from, give that. Run `cluster resume`.

Expected: both orders are taken as they first were, and the window is a Violation again. If the first order
is refused until the second has been given, that is accepted. Control: the stand-down is given after step 3.
"""

import re

from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}, {"agent": "d-2"}])
    t.create()
    robot, _ = [robot.ready() for robot in [Robot(t, "d-1"), Robot(t, "d-2")]]
    t.ask("mission", "export", t.dir / "work")
    file = t.dir / "work" / "mission.yaml"
    file.write_text(re.sub(r"under: 1000\b", "under: 300", file.read_text()))
    t.back_up()
    tonight = now_ms() // WINDOW * WINDOW + 40000
    stand_down = "agent", "stand-down", "d-2", "--from", iso(tonight), "--unheard"
    if not CONTROL:
        t.order(*stand_down)
    since = re.search(r"from (20\S+Z)", t.order("mission", "apply", file).stdout)[1]
    if CONTROL:
        t.order(*stand_down)
    say("mission plans:", t.ask("mission", "plans").stdout.strip())
    sleep_until(ms(since) + 4500)
    window = "radio", "town", robot.send(type="emit", amount=500) // WINDOW * WINDOW
    if window[2] > tonight - 8000:
        raise SetUp("the orders took too long")
    until(lambda: t.windows()[window]["answer"] == "violation", 30, "the Violation")
    sleep_until(tonight + 2000)
    t.restore()
    apply = "mission", "apply", file, "--from", since
    for order in (apply, stand_down) if CONTROL else (stand_down, apply):
        done = t.order(*order, ok=False)
        if done.returncode and order is apply:
            advice = re.search(r"(20\S+Z),.*--from", done.stderr)
            t.order(*apply[:-1], advice[1] if advice else since)
    t.order(*stand_down, ok=False)
    t.order("cluster", "resume")
    until(
        lambda: t.windows().get(window, {}).get("answer") in ("clear", "violation"),
        40,
        "the window to be decided",
    )
    record = t.windows()[window]
    return (
        record["answer"] != "violation",
        f"the window from {iso(window[2])} was a Violation, and is now {record['answer']}, with evidence {record['evidence']}",
    )


main(script)
