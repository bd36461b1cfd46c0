#!/usr/bin/env python3
"""A key is revoked behind a cut, which puts Clears in question. After the take-over those Clears are plain, though the old nodes "handed over all".

1. Two regions. North is cut off. Its operators revoke a stolen key from their own copy of the folder, and north marks its Clears.
2. South's operators, who cannot know of that, take north over. The link comes back, and the old nodes hand over. `cluster resume`.

Expected (where the two sides differ, the verdict is marked): the Clears are still in question, or the old nodes
say that something is left on them. The last line also says whether the stolen key seals windows again.
--control revokes the key before the cut.
"""

from borrow import borrow

borrow("takeover")
from rig import *

OLD = "n1", "n2", "n3"


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    stolen = now_ms()
    window = ms(t.await_answer("n1", "north-zone", "clear", stolen + 4000)["from"])
    verdict = lambda node: t.windows(node, "place=north-zone").get(("north-zone", window), {})
    t.await_mirror("n1")
    theirs = t.dir / "norths-folder"
    shutil.copytree(t.c, theirs, ignore=shutil.ignore_patterns("nodes"))
    if not CONTROL:
        t.cut("north")
    t.order("key", "revoke", "north-1", "--stolen", iso(stolen), folder=theirs)
    until(lambda: verdict("n1").get("evidence") == "lost", 30, "the mark")
    if CONTROL:
        t.await_mirror("n1")
        t.cut("north")
    until(lambda: not t.take_over("north", ok=False).returncode, 60, "the take-over")
    t.heal()
    have_said = lambda words: [node for node in OLD if words in (t.home(node) / "log").read_text()]
    until(
        lambda: len(have_said("All is handed over")) == 3 or have_said("Keep this node running"),
        60,
        "the hand-over",
    )
    if have_said("Keep this node running"):
        return False, "the old nodes say that something is left on them"
    t.resume("north")
    seals = bool(t.await_answer("n4", "north-zone", "clear", now_ms(), seconds=20, must=False))
    after = until(lambda: verdict("n4"), 20, "the window's record")
    plain = (after["answer"], after.get("evidence"), after.get("contradicted", False)) == (
        "clear",
        "complete",
        False,
    )
    return (
        plain,
        f"all is handed over; the marked Clear now reads {after['answer']}/{after.get('evidence')}; the stolen key seals new Clears: {seals}",
    )


play(steps)
