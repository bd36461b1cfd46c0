#!/usr/bin/env python3
"""An emission that is stored as a late record loses its field `kind`, so a budget `where` on that field misses the breach.

1. A budget counts emissions `where: {kind: lte}`, under 100.
2. A robot gives a position, and then an emission of 200 with `kind: lte` that it made 400 ms earlier. That is a late record.

Expected: the window is what it would have been with the event on time, a Violation, or a contradicted Clear.
Control: the field is called `band`.
"""

from rig import *

FIELD = "band" if CONTROL else "kind"
LTE = f"{{name: lte, type: budget, places: zones.geojson, where: {{{FIELD}: lte}}, under: 100, within: 6s}}"


def trial(rig):
    rig.up([LTE], [row(kinds="", max_emit=1000)])
    rig.agent()
    robot = rig.source("main", ["position", "emit"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("lte")
    seen = []
    for late in (0, 400):
        robot.record("position", **at())
        emitted = now() - late
        robot.record("emit", t=emitted, amount=200, **{FIELD: "lte"}, **at())
        time.sleep(12)
        seen.append(rig.answers("lte", emitted + 2000, emitted + 4000))
    rig.show()
    if set(seen[0]) != {"violation"}:
        raise SetupError(f"an emission that came on time gave {seen[0]}")
    return (
        not set(seen[1]) <= {"violation", "clear/contradicted"},
        f"200 of 100 emitted on time is {brief(seen[0])}; as a late record it is {brief(seen[1])}",
    )


main(trial)
