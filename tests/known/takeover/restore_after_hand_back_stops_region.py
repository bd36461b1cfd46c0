#!/usr/bin/env python3
"""A backup from before a take-over is accepted, and the restored region then takes itself for the lost one and stops.

1. Two regions. North shows a Violation. `cluster backup`.
2. North burns, is taken over, resumed, and handed back to n7, n8 and n9.
3. Those three lose their disks. Each is restored from the backup, as operations.md says for "all three were revoked".
   `cluster restore` exits 0: "What n1, n2, n3 held goes to n7, n8, n9". They start, and `cluster resume` is given.

Expected: north serves, with its Violation. It is also right if `cluster restore` refuses that backup.
`--control` restores from a backup that was taken after the hand-back.
"""

from rig import CONTROL, now_ms, play, say, until


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    broken = now_ms()
    t.robots["north-1"].send(type="emit", amount=150)
    t.await_answer("n1", "north-zone", "violation", broken)
    backup, taken_from = t.dir / "monday", {"n7": "n1", "n8": "n2", "n9": "n3"}
    t.order("cluster", "backup", backup)
    t.await_mirror("n1")
    t.burn("n1", "n2", "n3")
    t.take_over("north")
    t.resume("north")
    for node in taken_from:
        t.add(node, "north")
    t.await_ready(*taken_from)
    t.order("cluster", "hand-back", "north")
    if CONTROL:
        backup, taken_from = t.dir / "friday", {node: node for node in taken_from}
        t.order("cluster", "backup", backup)

    t.kill(*taken_from)
    t.wipe(*taken_from)
    for node, source in taken_from.items():
        restore = t.run("cluster", "restore", backup / source, t.home(node), ok=CONTROL)
        if restore.returncode == 2:
            return False, f"the backup is refused: {restore.stderr.strip()[-200:]}"
    t.start(*taken_from)

    def serves():
        resume = t.order("cluster", "resume", ok=False)
        say(f"resume: exit {resume.returncode}: {resume.stderr.strip()[-110:]}")
        return t.await_answer("n4", "north-zone", "clear", now_ms(), seconds=10, must=False)

    if until(serves, 50) and t.await_answer(
        "n4", "north-zone", "violation", broken, seconds=10, must=False
    ):
        return False, "north serves again, with its Violation"
    told = [
        line for line in (t.home("n7") / "log").read_text().splitlines() if "was taken over" in line
    ]
    return (
        True,
        f"the restore was accepted, and north decides nothing. n7 says: {told[0].split(' - ')[-1] if told else 'nothing'}",
    )


play(steps)
