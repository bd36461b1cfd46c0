#!/usr/bin/env python3
"""An order that is sent again with its `id` is carried out anew by a region that had nothing to do the first time. A trespass reads Clear.

Steps: `s` of south is stored. An order with an `id` stands down `n` of north and `s`, and gets 200. `s` is then resumed. The first order is sent again, byte
for byte, as by a client that missed the answer. `s` stands in a closed cell.

Expected (P76: an order repeated with its id counts once): `s` stays in service, and the cell is a Violation.
--control homes both robots in north.
"""

from rig import *


def trial(rig):
    rig.row("n", "north", at(0))
    rig.row("s", "north" if CONTROL else "south", at(20000), state="stored")
    rig.row("other", "south", at(40000))
    rig.rule(
        "closed",
        "occupancy",
        {"yard": (None, square(20000)), "a": ("north", square(150)), "b": ("south", square(40150))},
        at_most=0,
    )
    rig.up()
    rig.fleet()

    def order(action, **fields):
        body = {"who": "a", "reason": "a trial", **fields}
        said = json.loads(
            wait(
                lambda: (
                    (answer := rig.ask("north", "admin/" + action, body))[0] == 200 and answer[1]
                ),
                action,
            )
        )
        rig.say(action, fields["id"], said["changes"])

    order("agent-stand-down", id="first", agents=["n", "s"], unheard=True)
    order("agent-resume", id="second", agent="s")
    wait(
        lambda: rig.verdict("south", "closed", "yard", now() - 1000).get("answer") == "violation",
        "the Violation",
    )
    order("agent-stand-down", id="first", agents=["n", "s"], unheard=True)
    later = now() + 9000
    sleep_until(later + 2000)
    answer = wait(
        lambda: (
            {rig.verdict("south", "closed", "yard", later).get("answer")} & {"clear", "violation"}
        ),
        "a verdict",
    ).pop()
    rig.show(rig.verdicts("south", "closed", "yard"))
    return answer == "clear", f"after the repeat, the yard with the robot inside is {answer}"


main(trial)
