#!/usr/bin/env python3
"""After a restore, a join token that was withdrawn works again.

1. A join token is made, and the cluster is backed up. `join-token --valid 0s` withdraws it.
2. All disks are lost: restore, resume.
3. A machine tries the token.

Expected: refused. --control takes the backup later.
"""

from rig import CONTROL, play, say, until


def steps(t):
    t.write_mission(["north"], stored=("north-2",))
    t.create()
    (t.dir / "token").write_text(t.order("agent", "join-token", "north-2").stdout)
    enrol = lambda name, **how: t.ask(
        "agent", "enrol", "north-2", "--join-token", f"@{t.dir}/token", folder=t.dir / name, **how
    )
    back_up = lambda: t.order("cluster", "backup", t.dir / "monday")
    if not CONTROL:
        back_up()
    t.order("agent", "join-token", "north-2", "--valid", "0s")
    before = enrol("other", ok=False).returncode
    t.ask("cluster", "ready")
    if CONTROL:
        back_up()
    t.kill(*t.homes)
    t.wipe(*t.homes)
    for node in t.homes:
        t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
    t.start(*t.homes)
    until(
        lambda: all("restore_doubt" in t.document(node, "node") for node in t.homes),
        120,
        "the doubt",
    )
    say(t.order("cluster", "resume").stdout)
    after = enrol("other", ok=False)
    return (
        after.returncode == 0,
        f"a second key's enrol exited {before} before the restore, and {after.returncode} after: {after.stderr.strip()[:200]}",
    )


play(steps)
