#!/usr/bin/env python3
"""A relay that restarts forgets the nodes that it has learnt of, so its robots are cut off for good once the first ones are gone.

1. A mast joins with a token and runs `jigsaw relay` on that folder. A robot reports through it.
2. The three nodes are replaced, as docs/cluster/operations.md says. The relay and the robot follow, and the site is Clear.
3. The relay is killed and started again.

Expected (it "learns new ones", and "its outage loses nothing"): the robot is heard again within a minute.
Control: the relay is not restarted. It takes up to six minutes on busy cores.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"


def trial(rig):
    rig.up([PHOTOS], [row()])
    home, via = rig.join(), free_port(1, skip=90)
    relay = [JIGSAW, "relay", "--cluster", home, "--listen", f"127.0.0.1:{via}"]
    mast = rig.start(relay)
    rig.agent("--via", via, home=home)
    robot = rig.source("main", ["position", "collect"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("photos")

    for number in (4, 5, 6):
        rig.order(
            "cluster",
            "add",
            f"n{number}",
            "--host",
            "127.0.0.1",
            "--base-port",
            free_port(20, skip=20 * (number - 3)),
        )
    rig.run("cluster", "up", rig.cluster)
    for number in (1, 2, 3):
        print(rig.order("cluster", "drain", f"n{number}"))
    time.sleep(5)
    rig.await_clear("photos")

    restarted = now()
    if not CONTROL:
        mast.kill()
        rig.start(relay)
    try:
        time.sleep(3)
        rig.await_clear("photos", seconds=60)
    except SetupError:
        return (
            True,
            f"the relay served the new nodes until its restart; for the minute after it the site is {brief(rig.answers('photos', restarted + 2000))}",
        )
    return False, "the robot is heard through the relay"


main(trial)
