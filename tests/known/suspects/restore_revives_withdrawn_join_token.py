#!/usr/bin/env python3
"""A join token that was withdrawn after the backup enrols a stranger while the restore is still in doubt, before the order can be repeated.

Steps: make a join token for d-2, and back up. The token leaks, and is withdrawn with `--valid 0s`. All disks are lost and restored.
Before the lost orders are repeated, the leaked token is used.

Expected (no named token works until `resume`, for just this reason): the enrolment is refused until `cluster resume`.
--control withdraws it before the backup.
"""

from borrow import borrow

borrow("operator")
from rig import *


def script(t):
    write_mission(t.m, [{"agent": "d-1"}, {"agent": "d-2"}])
    t.create()
    leaked = t.order("agent", "join-token", "d-2").stdout.strip()
    enrol = lambda: t.run(
        "agent",
        "enrol",
        "d-2",
        "--join-token",
        leaked,
        "--cluster",
        t.dir / f"stranger-{now_ms()}",
        ok=False,
    )
    if not CONTROL:
        t.back_up()
    t.order("agent", "join-token", "d-2", "--valid", "0s")
    if not enrol().returncode:
        raise SetUp("the withdrawn token works")
    if CONTROL:
        t.back_up()
    t.restore()
    if "restore_doubt" not in t.http("node")[1]:
        raise SetUp("the restore is not in doubt")
    done = enrol()
    return (
        not done.returncode,
        f"before `cluster resume`, `agent enrol` with the withdrawn token exits {done.returncode}: {(done.stdout or done.stderr)[-160:]}",
    )


main(script)
