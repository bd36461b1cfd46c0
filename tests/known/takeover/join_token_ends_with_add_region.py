#!/usr/bin/env python3
"""A join token that is valid stops working when its robots' region gets nodes of its own.

1. A cluster with no regions. `agent join-token` for a squad of south.
2. `cluster add-region south`.
3. `agent enrol` with that token, within its day. It is tried for 30 s, as its message says "run this again".

Expected ("tokens ... carry on"): the robot joins.
`--control` makes the token after step 2.
"""

from rig import CONTROL, play, until


def steps(t):
    t.write_mission(["north", "south"], stored=["south-new"])
    t.create()

    def token():
        return t.order("agent", "join-token", "--squad", "south-new-squad").stdout.strip()

    secret = None if CONTROL else token()
    hosts = ",".join(map(t.host, ["n4", "n5", "n6"]))
    t.order("cluster", "add-region", f"south={hosts}", "--base-port", t.base, "--wait", 100)
    secret, tries = secret or token(), []

    def joins():
        tries.append(
            t.run(
                "agent",
                "enrol",
                "south-new",
                "--join-token",
                secret,
                "--cluster",
                t.dir / "robot",
                ok=False,
            )
        )
        return tries[-1].returncode == 0

    if until(joins, 30, pause=3):
        return False, "the robot has joined"
    return (
        True,
        f"enrol exited {tries[-1].returncode}, {len(tries)} times: {tries[-1].stderr.strip()[:120]}",
    )


play(steps)
