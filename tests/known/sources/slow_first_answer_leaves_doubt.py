#!/usr/bin/env python3
"""A new source that closes cleanly before its agent has answered leaves doubt until its next start.

1. The agent is paused while a new source opens and closes.
2. It goes on, and the source opens again 6 s later.

Expected (nothing has crashed, and no file is lost): the time between is Clear.
Control: the agent is not paused.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"


def trial(rig):
    rig.up([PHOTOS], [row()])
    agent = rig.agent()
    robot = rig.source("main", ["position", "collect"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("photos")
    if not CONTROL:
        agent.signal(signal.SIGSTOP)
    rig.source("camera", ["collect"]).close()
    agent.signal(signal.SIGCONT)
    away = now() + 3000
    until(away + 3000)
    Every(0.5, rig.source("camera", ["collect"]).alive)
    rig.await_clear("photos")
    answers = rig.answers("photos", away, away + 1)
    return answers != ["clear"], f"the time between is {brief(answers)}"


main(trial)
