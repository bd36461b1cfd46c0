#!/usr/bin/env python3
"""A permit that an operator has ended comes back when an earlier plan enters, and hides a breach.

1. The cell `yard` may hold one agent. The permit `job` lets drone d-1 work there for an hour, and d-1 is inside.
2. An operator plans to close the rule's cells from T: `at_most: 0`, with `mission apply --from T`. Nothing else is edited.
3. Before T, `permit end job` succeeds.
4. T passes. d-1 is still inside.

Expected: the permit stays ended, so the windows after T are Violations. A refusal of step 3 would do too.
With --control the limit is changed at once, before the permit is ended.
"""

from rig import CONTROL, Agent, SetupFailed, at, main, now, sleep_until, square


def trial(rig):
    rig.row("d-1", at(0))
    rig.rule("keep-out", "occupancy", {"yard": square(0)}, at_most=1)
    rig.permits.append(("job", "keep-out", "yard", "d-1", rig.starts, rig.starts + 3_600_000))
    rig.up()
    Agent(rig, "d-1", at(0)).go_live()

    mission = rig.export()
    mission.write_text(mission.read_text().replace("at_most: 1", "at_most: 0"))
    planned = (now() + 50_000) // rig.window * rig.window
    rig.order("mission", "apply", mission, *([] if CONTROL else ["--from", planned]))

    ended = rig.run(
        "permit",
        "end",
        "job",
        "--cluster",
        rig.cluster,
        "--reason",
        "The job is called off",
        ok=(0, 2),
    )
    print(ended.stdout or ended.stderr, end="")
    if ended.returncode:
        return False, "the order to end the permit was refused"
    if rig.settled("keep-out", "yard", planned - rig.window, 60).get("permits"):
        raise SetupFailed("the permit had not ended before the plan's time")

    sleep_until(planned + 3 * rig.window)
    after = rig.settled("keep-out", "yard", planned + 2 * rig.window)
    rig.show(rig.verdicts("keep-out"))
    print(rig.run("permit", "list", "--cluster", rig.cluster).stdout, end="")
    seen = f"after the plan's time the yard is {after['answer']}, under the permits {after.get('permits', [])}, with d-1 inside"
    return after["answer"] != "violation", seen


main(trial)
