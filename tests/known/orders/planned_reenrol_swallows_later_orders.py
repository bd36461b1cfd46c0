#!/usr/bin/env python3
"""After `agent reenrol --from LATER`, a change of that robot's row goes only to the log that has not begun. A trespass reads Clear.

Steps: plan a robot's new log for an hour ahead. Then tag it `drone` with `mission apply`, which says that this holds from the next windows.
The robot stands in a cell that is closed to drones.

Expected (P82, P43, P2): a Violation from the time that the order printed, or a refusal of the order.
--control leaves out the re-enrolment.
"""

from rig import *


def trial(rig):
    rig.row("a", "north", at(0), tags="guard")
    rig.row("b", "north", at(5000), tags="drone")
    rig.rule("no-drones", "occupancy", {"yard": (None, square(0))}, at_most=0, agents=["drone"])
    rig.up()
    rig.fleet()
    rig.await_clear("north", "no-drones", "yard")
    if not CONTROL:
        rig.order("agent", "reenrol", "a", "--from", "+1h", "--at", "%s,%s" % at(0))
    work = rig.folder / "work"
    rig.command("mission", "export", work, ok=(0,))
    (work / "roster.csv").write_text((work / "roster.csv").read_text().replace("guard", "drone"))
    done = rig.order("mission", "apply", work / "mission.yaml", ok=(0, 2))
    if done.returncode:
        return False, "the order was refused"
    since = rig.time_in(done)
    sleep_until(since + 5000)
    answer = wait(
        lambda: (
            {rig.verdict("north", "no-drones", "yard", since + 2000).get("answer")}
            & {"clear", "violation"}
        ),
        "a verdict",
    ).pop()
    rig.show(rig.verdicts("north", "no-drones", from_=since))
    return answer == "clear", f"with the tagged robot inside, the yard is {answer}"


main(trial, regions=("north",))
