#!/usr/bin/env python3
"""A silent robot is stood down with `--unheard` soon after its squad's `lost` incident was acknowledged. Nothing opens, and all reads clear.

Steps: a robot logs a short `blind`, and the `lost` incident is acknowledged. The robot then falls silent beside the site, and is stood
down with `--unheard`. The windows of its silence stay Unknown, with its evidence still aboard.

Expected: some incident is open for that new gap, and `status` is not CLEAR until somebody has acknowledged it.
--control leaves out the `blind`.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("n-2", "north", at(10), kinds="imagery radio")
    rig.rule(
        "jigsaw",
        "collection",
        {"mill": ("north", point(0))},
        kinds=["imagery", "radio"],
        within="4s",
    )
    rig.up()
    robot = rig.fleet()["n-1"]
    rig.give("north", "alerts-add", name="pager", url=rig.pager() + "/all", unknown_after="5s")
    rig.await_calm("north")
    if not CONTROL:
        robot.record("blind", until=now() + 500)
        wait(lambda: rig.incidents("north", kind="lost"), "the lost incident")
        wait(
            lambda: rig.document("north", "overview")["answer"] == "clear" or time.sleep(1),
            "Clears",
            40,
        )
        time.sleep(8)
        rig.give("north", "acknowledge", incident=rig.incidents("north", kind="lost")[0]["latest"])
        rig.await_calm("north")
    robot.stop()
    silent = now()
    time.sleep(12)
    rig.give("north", "agent-stand-down", agent="n-1", unheard=True)
    wait(
        lambda: rig.verdict("north", "jigsaw", "mill", now() - 4000).get("answer") == "clear",
        "Clears after the stand-down",
        40,
    )
    calm = poll(lambda: rig.document("north", "overview")["all_clear"], 10)
    gap = rig.verdict("north", "jigsaw", "mill", silent + 5000)
    rig.command("incidents")
    rig.command("status")
    pending = [one["kind"] for one in rig.incidents("north", pending="true")]
    return (
        calm and gap["answer"] == "unknown",
        f"the silence is [{rig.brief(gap)}]; pending incidents {pending}; all_clear {calm}",
    )


main(trial, plain=True)
