#!/usr/bin/env python3
"""A restart of the agent loses the client's kept collects of a kind that `mission apply` has added.

1. A robot joins with a token, and reports through the Python client.
2. The operator gives it the kind `thermal`, and adds a rule on that kind. The running agent follows: a thermal collect is stored.
3. The agent is killed. The program records three thermal collects, which the client keeps. The agent is started again.

Expected ("a crash of the agent loses no client's event"): all three are stored, and are a Violation.
Control: the mission has the kind from the start.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 4s}"
HEAT = "{name: heat, type: collection, places: sites.geojson, kinds: [thermal], within: 4s}"
LATER = [PHOTOS, HEAT], [row(kinds="imagery thermal")]


def trial(rig):
    rig.up(*(LATER if CONTROL else ([PHOTOS], [row()])))
    home = rig.join()
    agent = rig.agent(home=home)
    robot = rig.source("main", ["position", "collect"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("photos")
    if not CONTROL:
        rig.apply(*LATER)
        time.sleep(8)
    robot.record("collect", kind="thermal", n=0, **at())
    time.sleep(3)
    if len(rig.actions("collect")) != 1:
        raise SetupError(f"the running agent did not store the first collect: {rig.troubles}")
    rig.await_clear("heat")

    agent.kill()
    acted = now()
    for n in (1, 2, 3):
        robot.record("collect", kind="thermal", n=n, **at())
    rig.agent(home=home)
    time.sleep(5)
    if not robot.flush(40):
        return True, "the agent never answered the kept lines"
    rig.await_clear("photos")
    rig.show()
    stored, answers = (
        len(rig.actions("collect")) - 1,
        rig.answers("heat", acted + 500, acted + 3000),
    )
    return (
        stored != 3 or set(answers) != {"violation"},
        f"{stored} of 3 kept collects are stored, and the site is {brief(answers)}; the client heard {rig.troubles[:1]}",
    )


main(trial)
