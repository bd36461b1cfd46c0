#!/usr/bin/env python3
"""Once a robot has been resumed, an order that moves its range is confirmed and has no effect. It gets false `range` Violations.

Steps: stand a robot down and resume it. Then give it another `lat`, `lon` in the roster. `mission apply` prints "range 300 m from OLD -> 300 m from NEW".
The robot flies to a point 200 m from the new base.

Expected (P82, P84, P29): no `limits` Violation; or an order that does not claim to have moved the range.
--control leaves out the stand-down and the resume.
"""

from rig import *


def trial(rig):
    rig.row("a", "north", at(0), max_speed=100)
    rig.rule("closed", "occupancy", {"yard": (None, square(480, half=20))}, at_most=0)
    rig.up()
    a = rig.fleet()["a"]
    rig.await_clear("north", "closed", "yard")
    if not CONTROL:
        rig.order("agent", "stand-down", "a", "--unheard")
        rig.order("agent", "resume", "a", "--radius", "10m")
    rig.roster["a"]["lon"] = at(280)[1]
    done = rig.order("mission", "apply", rig.write(), "--overwrite", ok=(0, 2))
    if done.returncode or "~ agent a: range" not in done.stdout:
        return False, "the order did not claim to move the range"
    sleep_until(rig.time_in(done) + 3000)
    a.jammed = True
    a.fly(at(480))
    inside = now() + 2000
    sleep_until(inside + 6000)
    a.jammed = False
    time.sleep(5)
    rig.show(rig.verdicts("north"))
    broken = [v for v in rig.verdicts("north", "limits") if v["answer"] == "violation"]
    answer = rig.verdict("north", "closed", "yard", inside).get("answer")
    return (
        bool(broken) or answer == "clear",
        f"{len(broken)} records of broken limits; the yard that it entered in a jam is {answer}",
    )


main(trial, regions=("north",))
