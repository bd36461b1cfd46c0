#!/usr/bin/env python3
"""A rule on an action that no source reports is Clear whenever the agent has not heard of the rule, or has forgotten it.

1. A robot joins with a token. Its one source lists `position` and `collect`. Nothing reports its sprayer.
2. It goes out of range for 20 s. Meanwhile the operator adds a budget of `spray`.
3. Back in range, the agent hears of the rule, and the zone is rightly Unknown from then on.
4. The agent is killed, and started again 15 s later, in range.

Expected (docs/reference/rules.md: "if each of a robot's sources lists its concerns and none names the type,
the robot records doubt for it"): no window of the budget is an unmarked Clear.
Control: the mission has the rule from the start.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
SPRAY = "{name: herbicide, type: budget, places: zones.geojson, of: spray, sum: ml, under: 500, within: 2s}"


def trial(rig):
    rig.up([PHOTOS, SPRAY] if CONTROL else [PHOTOS], [row()])
    home, via = rig.join(), free_port(1, skip=40)
    relay = [JIGSAW, "relay", "--cluster", rig.cluster, "--listen", f"127.0.0.1:{via}"]
    mast, agent = rig.start(relay), rig.agent("--via", via, home=home)
    robot = rig.source("main", ["position", "collect"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("photos")

    mast.kill()
    jammed = now()
    if not CONTROL:
        rig.apply([PHOTOS, SPRAY], [row()])
    time.sleep(20)
    rig.start(relay)
    rig.await_clear("photos")
    time.sleep(10)

    agent.kill()
    killed = now()
    time.sleep(15)
    rig.agent("--via", via, home=home)
    rig.await_clear("photos")
    time.sleep(8)
    first, second = (
        rig.answers("herbicide", jammed, killed),
        rig.answers("herbicide", killed, now() - 6000),
    )
    return (
        "clear" in first + second,
        f"nothing reports the spray, and its budget is {brief(first)} from the jam on, then {brief(second)} from the agent's crash on",
    )


main(trial)
