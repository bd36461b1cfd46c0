"""A position that is refused as late leaves no doubt, and `alive` then vouches for the older one.

A drone that gives a fix every 2 s flies into a forbidden cell and hovers 2 m inside. Its last fix
reaches the agent 200 ms after its time, just behind the first `alive`. Control: that fix comes first.
"""

from rig import *


def trial(rig):
    rig.up([BAN], start=(26, 0))
    agent = rig.agent()
    nav = Feed("nav")
    beat = Every(0.25, lambda: nav.event(agent, type="position", **at(26)))
    rig.await_clear("ban")
    beat.stop()
    began = now()
    for step, east in enumerate((26, 64)):
        until(began + step * 2000)
        nav.event(agent, type="position", **at(east))
    arrived = began + 4000
    until(arrived + 200)
    if not CONTROL:
        nav.alive(agent)
    print("the fix inside the cell:", nav.event(agent, type="position", t=arrived, **at(102)))
    Every(0.2, lambda: nav.alive(agent))
    time.sleep(16)
    answers = rig.answers("ban", arrived + WINDOW, arrived + 12_000)
    after = [e for e in rig.evidence() if e["t"] >= arrived]
    print(after[:3])
    outside = sum(e.get("lon") == at(64)["lon"] for e in after)
    return "clear" in answers, (
        f"with the drone inside, the forbidden cell is {brief(answers)}; the log has "
        f"{outside} later fixes outside it and {len(others(after))} blinds"
    )


main(trial)
