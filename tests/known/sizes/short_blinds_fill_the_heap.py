#!/usr/bin/env python3
"""Short `blind` spans of one squad, at different times, fill the nodes' heaps and stop the shard.

1. A rule has 2,000 sites on 2 km by 2 km, with `within: 6h`. Forty robots stand among them.
2. In the last five hours each robot was restarted 60 times without `off`, and so has 60 `blind` spans of a minute.
   At most nine are blind at once. They deliver their logs, of about 240 events each.
3. For 100 s, a robot of another squad keeps entering a forbidden cell 20 km away.

Expected: all nodes stay up, and each of those Violations comes within 5 s. The script allows 15 s.
With --control each of those minutes is an `off`.
"""

from bulk import *

ROBOTS, SPANS = int(os.environ.get("ROBOTS", 40)), int(os.environ.get("SPANS", 60))
MINUTE = 60_000


def trial(rig):
    probe = Probe(rig)
    for i in range(ROBOTS):
        rig.row(f"g-{i}", at(1000, 1000), range=3000, max_speed=20, kinds="imagery radio")
    sites = {f"site-{i}": point(i % 45 * 45, i // 45 * 45) for i in range(2000)}
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="6h")
    rig.up()
    probe.start().wait()
    if (before := probe.wait()) > 5:
        raise SetupFailed(f"a Violation took {before} s before the trigger")

    end = now() // rig.window * rig.window
    gap = (end - rig.starts - 2 * MINUTE) // (ROBOTS * SPANS)

    def deliver(i):
        robot = Log(rig, f"g-{i}", at(1000, 1000))
        events = [robot.event("off", t=rig.starts)]
        for span in range(SPANS):
            t = rig.starts + 1000 + (span * ROBOTS + i) * gap
            pause = (
                robot.event("off", t=t + 1)
                if CONTROL
                else robot.event("blind", t=t + 1, until=t + MINUTE)
            )
            events += [
                robot.event(t=t),
                pause,
                robot.event(t=t + MINUTE + 1),
                robot.event("off", t=t + MINUTE + 2),
            ]
        robot.add(*events, robot.event(t=end - 2), robot.event("off", t=end - 1)).seal(end).flush(
            hang_up=True
        )

    each(range(ROBOTS), deliver, 4)
    waits, until = [], time.monotonic() + 100
    while time.monotonic() < until and not dead(rig):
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


main(trial, window=10_000, age=5 * 3_600_000)
