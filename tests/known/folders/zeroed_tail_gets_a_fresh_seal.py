#!/usr/bin/env python3
"""A file of the cluster's folder whose last bytes are zeroed passes for one of 0.6.0, and `cluster ready` seals the damage.

1. A new cluster, which 0.6.0 has never touched. The last 60 bytes of `c/mission.bin` become zeros.
2. `cluster ready`, and `cluster add n4`.

Expected (folders.md: "A command refuses a damaged one by name"): one of them exits 2. --control damages nothing.
"""

from rig import CONTROL, play, say, until


def steps(t):
    t.write_mission(["north"], each=4)
    t.stored = list(t.agents)  # No robot need run.
    t.create()
    file = t.c / "mission.bin"
    whole = file.read_bytes()
    if not CONTROL:
        file.write_bytes(whole[:-60] + bytes(60))
    for done in (
        t.ask("cluster", "ready", ok=False),
        t.order("cluster", "add", "n4", "--host", t.host("n4"), "--base-port", t.base, ok=False),
    ):
        if done.returncode:
            return False, "refused: " + done.stderr.strip()[-200:]
    t.start("n4")
    until(lambda: t.nodes["n4"].poll() is not None, 45)
    say((t.home("n4") / "log").read_text()[-400:])
    given = (t.home("n4") / "mission.bin").read_bytes()
    return (
        given != whole,
        f"both exit 0; n4's mission is whole: {given == whole}, and sealed: {b'seal1' in given}; n4's exit code: {t.nodes['n4'].poll()}",
    )


play(steps)
