"""Lines that 0.4.0 answered as recorded out of range are not delivered by the new agent.

0.4.0's agent starts out of range with a right clock, and records both kinds. It is stopped cleanly, and the new
agent starts on the same boot, in range. OLD names a built 0.4.0. Control: the first agent is new too.
"""

from rig import *


def trial(rig):
    if "OLD" not in os.environ:
        raise SetupError("OLD must name a built 0.4.0")
    rig.up([SITES], lead=0)
    rig.down()
    first = JIGSAW if CONTROL else Path(os.environ["OLD"], "jigsaw")
    old, feed = rig.start([first, "agent", "run", "d-1", "--cluster", rig.cluster]), Feed("main")
    feed.event(old, type="position", **at())
    acted = now()
    print(
        [feed.event(old, type="collect", kind=k, site="site", **at()) for k in ("imagery", "radio")]
    )
    old.stop()
    rig.up_again()
    agent = rig.agent()
    feed.event(agent, type="position", **at())
    Every(0.5, lambda: feed.event(agent, type="position", **at()))
    time.sleep(10)
    stored = [e for e in rig.evidence() if e["type"] == "collect"]
    answers = rig.answers("jigsaw", acted + 500, acted + 8000)
    return (
        "violation" not in answers,
        f"{len(stored)} of 2 collects are stored; the site is {brief(answers)}",
    )


main(trial)
