#!/usr/bin/env python3
"""A robot with unnumbered lines comes back early from its `off`, acts, and loses power. Nothing is in doubt.

Steps: a robot gives lines on standard input. It says `off` for 40 s. After 8 s it takes a picture of a forbidden site and writes
that line, but its agent is held up and then loses power, before it has answered. The agent is back before `until`.

Expected ("a restart with no numbers" gives `blind`): the site's windows after the picture are not plainly Clear.
docs/robot/robots.md does state this exception. --control leaves out the loss of power, so the picture is a Violation.
"""

from borrow import borrow

borrow("clients")
from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 10s}"


def trial(rig):
    rig.up([PHOTOS], [row()], lead=10)
    agent = rig.agent(piped=True)
    agent.say(type="alive", t=now())
    beat = Every(0.5, lambda: agent.say(type="position", t=now(), **at()))
    rig.await_clear("photos")
    beat.stop()
    back = now() + 40_000
    agent.say(type="off", t=now(), until=back, **at())
    time.sleep(8)
    agent.signal(signal.SIGSTOP)
    taken = now()
    agent.process.stdin.write(
        json.dumps({"type": "collect", "kind": "imagery", "t": taken, **at()}).encode() + b"\n"
    )
    agent.process.stdin.flush()
    if CONTROL:
        agent.signal(signal.SIGCONT)
    else:
        agent.kill()
        agent = rig.agent(piped=True)
    until(back)
    Every(0.5, lambda: agent.say(type="position", t=now(), **at()))
    time.sleep(12)
    rig.show()
    answers = rig.answers("photos", taken + 2000, taken + 8000)
    return "clear" in answers, f"after the picture the site is {brief(answers)}"


main(trial)
