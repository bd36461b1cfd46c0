#!/usr/bin/env python3
"""A picture that a client kept until its robot was enrolled again is stored and acknowledged, and counts for nothing.

1. A robot's agent dies, and its spool is lost. The operator declares it lost from now (left out with --no-lose).
2. The robot takes a forbidden picture, which the client keeps.
3. The operator runs `agent reenrol`, and the agent is started. The client delivers the picture, and `evidence` lists it.

Expected (P2, P4; mission-changes.md: an event after T "still counts for every rule, is a `limits` Violation, and contradicts any
Clear that it breaks"): the picture's window is a Violation or a contradicted Clear.
Control: the spool is kept, and there is no `reenrol`.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
EMPTY = "{name: empty, type: occupancy, places: cells.geojson, at_most: 0}"


def trial(rig):
    rig.up([PHOTOS, EMPTY], [row()])
    home = rig.folder / "home"
    shutil.copytree(rig.cluster, home, ignore=shutil.ignore_patterns("nodes"))
    agent = rig.agent(home=home)
    robot = rig.source("main", ["position", "collect"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("photos")
    agent.kill()
    if "--no-lose" not in sys.argv:
        print(rig.order("agent", "lose", "d-1", "--from", "now"))
    time.sleep(10)
    taken = now()
    robot.record("collect", t=taken, kind="imagery", **at())
    time.sleep(4)
    if not CONTROL:
        print(rig.order("agent", "reenrol", "d-1", "--at", f"{LAT},{LON}"))
    time.sleep(5)
    rig.agent(home=home if CONTROL else rig.cluster)
    robot.flush(40)
    time.sleep(14)
    if len(rig.actions("collect")) != 1:
        return True, f"the picture is not stored; the client heard {rig.troubles[:1]}"
    answers = rig.answers("photos", taken, taken + 1)
    return (
        answers not in (["violation"], ["clear/contradicted"]),
        f"the picture is stored; its window is {brief(answers)}, `limits` has {brief(rig.answers('limits'))}, and the client heard {rig.troubles[:1]}",
    )


main(trial)
