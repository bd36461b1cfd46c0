"""The doubt for a late collect is put where the robot is now, so its site stays Clear for good.

A drone collects `radio` and takes a picture at the site, and flies off at 15 m/s. The picture is
reported 12 s later, with its own time and place. Control: the drone stays at the site.
Only the windows after the report are judged, so this is not the known fault of the picture's own window.
"""

from rig import *


def trial(rig):
    rig.up([SITES])
    agent = rig.agent()
    left = [None]

    def position():
        east = 0 if CONTROL or not left[0] else 15 * (now() - left[0]) / 1000
        agent.say(type="position", **at(east))

    Every(0.5, position)
    rig.await_clear("jigsaw")
    agent.say(type="collect", kind="radio", site="site", **at())
    taken = left[0] = now()
    time.sleep(12)
    told = now()
    print(agent.say(type="collect", kind="imagery", site="site", t=taken, **at()))
    time.sleep(16)
    answers = rig.answers("jigsaw", told + WINDOW, told + 12_000)
    print(others(rig.evidence()))
    return "clear" in answers, (
        "both kinds lie in the lookback of the windows after the report, "
        f"and those are {brief(answers)}"
    )


main(trial)
