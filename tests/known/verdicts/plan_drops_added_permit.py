#!/usr/bin/env python3
"""A permit that an operator has given is cut short when an earlier plan enters, and permitted work is a Violation.

1. The cell `yard` may hold one agent. An operator plans `at_most: 0` for its rule, with `mission apply --from T`.
2. `permit add job` lets d-1 work there for an hour. The order succeeds, and `permit list` shows that hour.
3. d-1 flies in, and is still there when T passes.

Expected: nothing that d-1 does in that hour counts, so the yard stays Clear. A refusal of step 2 would do too.
With --control the limit is changed at once, before the permit is given.
"""

import time

from rig import CONTROL, Agent, at, main, ms, now, sleep_until, square


def trial(rig):
    rig.row("d-1", at(100))
    rig.rule("keep-out", "occupancy", {"yard": square(0)}, at_most=1)
    rig.up()
    drone = Agent(rig, "d-1", at(100)).go_live()

    mission = rig.export()
    mission.write_text(mission.read_text().replace("at_most: 1", "at_most: 0"))
    planned = (now() + 50_000) // rig.window * rig.window
    rig.order("mission", "apply", mission, *([] if CONTROL else ["--from", planned]))

    words = [
        "permit",
        "add",
        "job",
        "--rule",
        "keep-out",
        "--place",
        "yard",
        "--agents",
        "d-1",
        "--from",
        "now",
        "--to",
        "+1h",
        "--reason",
        "Survey",
    ]
    given = rig.run(*words, "--cluster", rig.cluster, ok=(0, 2))
    print(given.stdout or given.stderr, end="")
    if given.returncode:
        return False, "the order to give the permit was refused"
    sleep_until(ms(given.stdout.split(" from ")[1].split()[0]) + rig.window)
    for east in range(100, 0, -8):
        drone.where = at(east)
        time.sleep(1)

    sleep_until(planned + 3 * rig.window)
    after = rig.settled("keep-out", "yard", planned + 2 * rig.window)
    rig.show(rig.verdicts("keep-out"))
    print(rig.run("permit", "list", "--cluster", rig.cluster).stdout, end="")
    return after[
        "answer"
    ] != "clear", f"within the permit's hour, after the plan's time, the yard is {after['answer']}"


main(trial)
