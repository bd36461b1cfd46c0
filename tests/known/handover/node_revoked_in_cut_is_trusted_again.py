#!/usr/bin/env python3
"""A node that was revoked behind a cut is believed again after the take-over, though the folder knows of the revocation.

1. Two regions. North is cut off. n3 is switched off (stolen), and revoked with `--region north`. The old tokens are kept, as the manual says.
2. n1 and n2 burn. From the same folder, north is taken over and resumed.
3. n3 is switched on again, unchanged.

Expected (P224, P251): "Revocations come back if any folder knows them", "Revoked ones are not believed".
`--control` revokes n3 before the cut.
"""

import shutil
import time

from rig import CONTROL, now_ms, play, say, until


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south", deploy=True)
    t.await_answer("n1", "north-zone", "clear", now_ms())
    t.await_mirror("n1")
    old = shutil.copy(t.c / "secrets" / "admin.token", t.dir / "old.token")
    old_read = t.token()
    if not CONTROL:
        t.cut("north")
    t.kill("n3")
    time.sleep(3)
    t.order("cluster", "revoke", "n3", "--region", "north")
    if CONTROL:
        t.await_mirror("n1")
    t.burn("n1", "n2")
    t.heal()
    token = () if CONTROL else ("--token-file", old)
    t.take_over("north", *token)
    t.order("cluster", "resume", "--region", "north", *token)
    t.start("n3")

    def believed():
        return [
            e
            for e in t.lines("audit", "--region", "north", *token)
            if e["action"] in ("region-returned", "region-handed-over")
        ]

    entries = until(believed, 40, pause=3)
    reads = t.http("n4", "status", token=old_read)[0]
    say(entries)
    return (
        entries,
        f"on the revoked node's word north committed {len(entries)} entries. Its old read token gets {reads}",
    )


play(steps)
