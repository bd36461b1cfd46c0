#!/usr/bin/env python3
"""`add-region` tells the pager that every open `blocked` alert is resolved, while the robots are still silent. It is never paged again.

Steps: a webhook. One robot of north and one of south are silent, and both are paged. `cluster add-region south`. Both stay silent.

Expected ("routes, incidents and notes carry on"; docs/shift/alerts.md: `blocked` closes "when no verdict waits for it", and
fires "until evidence closes them"): for each squad that has an open incident, some alert still fires at the receiver.
--control leaves out `add-region`.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("s-1", "south", at(50000))
    rig.rule(
        "radio",
        "budget",
        {"yard": ("north", square(0)), "quay": ("south", square(50000))},
        under=1000,
        within="4s",
    )
    rig.up()
    rig.give("north", "alerts-add", name="pager", url=rig.pager() + "/all", unknown_after="5s")

    def firing():
        risks = [page for page in rig.pages if page["kind"] == "blocked"]
        ended = {page["id"] for page in risks if page["state"] == "resolved"}
        return sorted(
            {agent for page in risks if page["id"] not in ended for agent in page["agents"]}
        )

    wait(lambda: firing() == ["n-1", "s-1"], "both pages", 60)
    if not CONTROL:
        rig.add_region("south")
    time.sleep(25)
    awaited = sorted(
        {
            agent
            for one in rig.incidents("north", kind="blocked", open="true")
            for agent in one["agents"]
        }
    )
    rig.command("incidents")
    return set(awaited) - set(
        firing()
    ), f"open incidents wait for {awaited}; the alerts that still fire are about {firing()}"


main(trial, plain=True)
