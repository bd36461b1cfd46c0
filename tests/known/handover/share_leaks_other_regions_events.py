#!/usr/bin/env python3
"""`explain --share` gives a confined person another region's events (causes.md, 18).

1. Two regions. South has over 10,000 (stored) agents in reach of north's zone, which is therefore summed.
2. A southern robot breaks the zone. The Violation names only `region:south`.
3. North's viewer asks for that robot's evidence, and then for `explain --share south`.

Expected (P265): "They see another region's agent only where a shared verdict names its events, or waits for it."
`--control` leaves `--share` out.
"""

from rig import APART_M, CONTROL, at, ms, now_ms, play, say


def steps(t):
    t.write_mission(["north", "south"], border=True)
    there = at(APART_M / 2 + 40)
    with (t.files / "roster.csv").open("a") as roster:
        for n in range(10_001):
            roster.write(
                f"s{n},store-{n // 500},south,{there['lat']},{there['lon']},2,,0,300,stored\n"
            )
    t.create("north", "south")
    t.await_answer("n1", "border-zone", "clear", now_ms())
    since = now_ms()
    t.robots["south-b"].send(type="emit", amount=150)
    broken = t.await_answer("n1", "border-zone", "violation", since)
    say("the Violation names", [r["agent"] for r in broken["events"]])
    token = t.dir / "ada.token"
    token.write_text(
        t.order("access", "add", "ada", "--role", "viewer", "--region", "north").stdout
    )
    say(
        "her `evidence` exits",
        t.ask("evidence", "--agent", "south-b", "--token-file", token, ok=False).returncode,
    )
    # One short page, since the command reads 10,001 logs before it ends.
    route = f"explain?rule=radio&place=border-zone&at={ms(broken['from'])}&limit=5" + (
        "" if CONTROL else "&share=south"
    )
    status, text = t.http("n1", route, token=token.read_text().strip(), timeout=60)
    if status not in (200, 403):
        raise RuntimeError(f"explain gave {status}: {text}")
    return "south-b" in text, f"her `explain` gets {status}: {text[:700]}"


play(steps)
