"""K15: an emission over the budget reaches the agent 6 s late. Control: it comes at once."""

from rig import *


def trial(rig):
    rig.up([BUDGET])
    agent = rig.agent()
    Every(0.5, lambda: agent.say(type="position", **at()))
    rig.await_clear("budget")
    acted = (now() // WINDOW + 1) * WINDOW + 700
    until(acted + (0 if CONTROL else 6000))
    reply = agent.say(type="emit", amount=150, t=acted, **at())
    until(acted + 15_000)
    answers = rig.answers("budget", acted, acted + 10_000)
    return not rig.shows_breach(
        "budget", "emit", acted, acted + 10_000
    ), f"the reply was {reply}; from its window on the zone is {brief(answers)}"


main(trial)
