#!/usr/bin/env python3
"""The audit log names whoever `--who` says for a backup, and not the holder of the token.

1. Give Ada a named token with the role admin.
2. She runs `cluster backup --token-file ada.token --who bob`, which copies all evidence and the routes' secrets.

Expected: the audit log has "ada", whatever `--who` says. Control: she gives another order that way.
"""

from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}])
    t.create()
    t.ask("cluster", "ready")
    own = t.dir / "ada.token"
    own.write_text(t.ask("access", "add", "ada", "--role", "admin", "--reason", "joins").stdout)
    known = len(t.lines("audit"))
    t.order(
        *(("retention", "30d") if CONTROL else ("cluster", "backup", t.dir / "monday")),
        "--token-file",
        own,
        "--who",
        "bob",
    )
    entries = sorted(
        {
            (entry["action"], entry["who"])
            for entry in t.lines("audit")[known:]
            if entry["reason"] == "a trial"
        }
    )
    return {who for _, who in entries} != {"ada"}, f"Ada's order is in the audit log as {entries}"


main(script)
