#!/usr/bin/env python3
"""A signed report says "Unknown" for a Violation that a lost region had shown, and that every other answer calls unavailable.

1. Two regions. North is cut off, and shows a Violation. It then burns, with the robot.
2. `cluster take-over north`, `cluster resume`, `agent lose`. `/v1/verdicts` rightly says `unavailable` for that window.
3. `report --signed` for the place.

Expected (promise 7: "It never goes back to Unknown"): the report is refused, or does not call that time Unknown.
`--control` leaves out the cut, so the mirror has the Violation.
"""

import re
import time

from rig import CONTROL, ms, now_ms, play, say


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    if not CONTROL:
        t.cut("north")
    broken = now_ms()
    t.robots["north-1"].send(type="emit", amount=150)
    shown = ms(t.await_answer("n1", "north-zone", "violation", broken)["from"])
    time.sleep(5)
    if CONTROL:
        t.await_mirror("n1")
    t.robots["north-1"].kill()
    fire = now_ms()
    t.burn("n1", "n2", "n3")
    t.heal()
    t.take_over("north")
    t.resume("north")
    t.order("agent", "lose", "north-1", "--from", fire)
    t.await_answer("n4", "north-zone", "clear", now_ms())
    answer = t.windows("n4", "place=north-zone")["north-zone", shown]["answer"]
    say(f"/v1/verdicts says {answer}")

    page = t.dir / "report.html"
    report = t.ask(
        "report", "--signed", "--place", "north-zone", "--from", t.starts, "--out", page, ok=False
    )
    if report.returncode:
        return False, f"the report is refused: {report.stderr.strip()[-200:]}"
    text = re.sub(r"<[^>]+>", " ", page.read_text())
    rows = re.findall(r"north-zone +(\S+Z) +(\S+Z) +([^\n]+)", text)
    words = next(words.strip() for start, end, words in rows if ms(start) <= shown < ms(end))
    return words.startswith(
        "Unknown"
    ), f"north showed a Violation; /v1/verdicts says {answer}; the signed report says '{words}'"


play(steps)
