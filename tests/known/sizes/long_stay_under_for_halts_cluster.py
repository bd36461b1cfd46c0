#!/usr/bin/env python3
"""One long stay in a cell with `for` makes the nodes run out of memory, and again after a restart.

1. Windows are 1 s, and the yard has the manual's rule of loitering (`at_most: 0`, `for: 30s`).
2. A robot in the yard says `off`, and is started again after 150 days: two events and two markers.
3. A robot of another squad then enters a forbidden cell 20 km away, several times.

Expected: all nodes stay up, and each of those Violations comes within 5 s. The script allows 15 s.
With --control the rule has no `for`. FORM=seconds tries `sum: seconds`, and RESTART=1 also starts the dead nodes again.
"""

from bulk import *

DAYS = float(os.environ.get("DAYS", 150))


def trial(rig):
    probe = Probe(rig)
    rig.row("g-1", at(0), range=500)
    if os.environ.get("FORM") == "seconds":
        rig.rule("exposure", "budget", {"yard": square(0)}, under=600, within="1h", sum="seconds")
    else:
        rig.rule(
            "loitering",
            "occupancy",
            {"yard": square(0)},
            at_most=0,
            **({} if CONTROL else {"for": "30s"}),
        )
    rig.up()
    probe.start().wait()
    if (before := probe.wait()) > 5:
        raise SetupFailed(f"a Violation took {before} s before the trigger")

    robot, end = Log(rig, "g-1", at(0)), now() // rig.window * rig.window
    robot.add(robot.event("off", t=rig.starts)).seal(rig.starts + rig.window).flush()
    robot.add(robot.event(t=end - 1)).seal(end).flush()
    time.sleep(2)
    waits = []
    while len(waits) < 5 and not dead(rig):
        waits.append(probe.wait(30))
        print(
            f"    a Violation took {waits[-1]} s; the nodes hold {[resident_mb(rig, n) for n in rig.nodes]} MB",
            flush=True,
        )
    ended = dead(rig)
    if os.environ.get("RESTART"):
        restart(rig, probe)
    return (
        max(waits, default=0) > 15 or ended,
        f"Violations at the far cell took {waits} s (30 is where the wait was given up); nodes that ended: {ended}",
    )


main(trial, window=1000, age=int(DAYS * 86_400_000))
