#!/usr/bin/env python3
"""Under retention a hand-over calls itself whole, but the Clears shown in the cut are gone.

1. Two regions, `retention 5s`. North is cut off for longer than that, and shows Clears and a Violation.
2. North's robot is switched off. South takes north over and resumes it. The link heals.
3. The old nodes log "All is handed over ... may be stopped and wiped".

Expected (P251, P254, P108): the Clears stand and the Violation can be proved, or the old nodes say that something is left.
`--control` sets no retention.
"""

import time

from rig import CONTROL, ms, now_ms, play, say, until

OLD = "n1", "n2", "n3"


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    if not CONTROL:
        t.order("retention", "5s")
    t.await_mirror("n1")
    t.cut("north")
    cut = now_ms()
    time.sleep(14)
    t.robots["north-1"].send(type="emit", amount=150)
    broken = t.await_answer("n1", "north-zone", "violation", cut)
    time.sleep(25)

    def prove(name):
        words = (
            "prove",
            "radio",
            "north-zone",
            ms(broken["from"]),
            "--region",
            "north",
            "--out",
            t.dir / name,
        )
        return t.ask(*words, ok=name == "before.gz")

    prove("before.gz")
    query = f"place=north-zone&from={cut}&to={now_ms() - 4000}"
    shown = {key for key, record in t.windows("n1", query).items() if record["answer"] == "clear"}
    t.robots["north-1"].kill()
    t.take_over("north")
    t.resume("north")
    t.heal()

    def have_said(words):
        return [node for node in OLD if words in (t.home(node) / "log").read_text()]

    until(
        lambda: len(have_said("All is handed over")) == 3 or have_said("Keep this node running"),
        60,
        "the hand-over",
    )
    if have_said("Keep this node running"):
        return False, "the old nodes say that something is left on them"

    def lost():
        now = t.windows("n4", query)
        return [
            now.get(key, {}).get("answer")
            for key in shown
            if now.get(key, {}).get("answer") != "clear"
        ]

    until(lambda: not lost(), 20)
    gone, proof = lost(), prove("after.gz")
    evidence = t.ask("evidence", "--agent", "north-1", ok=False)
    say(
        f"evidence exits {evidence.returncode}, {evidence.stdout.count('emit')} emit: {evidence.stderr.strip()[-300:]}"
    )
    return gone or proof.returncode, (
        f"after 'All is handed over', {len(gone)} of {len(shown)} shown Clears are {set(gone)}. "
        f"`prove` of the Violation exits {proof.returncode}: {proof.stderr.strip()[-300:]}"
    )


play(steps)
