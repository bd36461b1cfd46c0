"""Setting a slow clock before the first pong throws away every action recorded until then.

A robot with a numbered feed boots out of range with its clock 2 s slow, and collects both kinds; each is
answered as recorded. Its GPS then sets the clock, and it comes into range. Nothing sleeps and nothing is
lost, so the site is a Violation. Control: the clock is not set.
"""

from rig import *


def trial(rig):
    rig.up([SITES], lead=0)
    env, error = rig.faked(-2), [-2000]
    feed = Feed("main", clock=lambda: now() + error[0])
    patrol = lambda: Every(0.5, lambda: feed.event(agent, type="position", **at()))
    rig.down()
    agent = rig.agent(env=env)
    feed.event(agent, type="position", **at())
    beat = patrol()
    time.sleep(4)
    acted = now()
    print(
        [
            feed.event(agent, type="collect", kind=k, site="site", **at())
            for k in ("imagery", "radio")
        ]
    )
    beat.stop()
    if not CONTROL:
        rig.set_clock(0)
        error[0] = 0
    time.sleep(2.2)
    patrol()
    rig.up_again()
    deadline = time.time() + 30
    while not any(e["t"] > acted + 10_000 for e in rig.evidence()):
        if time.time() > deadline:
            raise SetupError("the log never came")
    time.sleep(3)
    stored = [e for e in rig.evidence() if e["type"] == "collect"]
    answers = rig.answers("jigsaw", acted + 500, acted + 8000)
    return (
        "violation" not in answers,
        f"{len(stored)} of 2 collects are stored; the site is {brief(answers)}",
    )


main(trial)
