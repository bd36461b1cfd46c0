#!/usr/bin/env python3
"""Two regions are cut from each other, and each side's operators take the other over. The cluster stays split for good.

1. Two regions, which share a zone at their border. The link between them is cut.
2. Each side sees that the other "gives no answer", and gives `cluster take-over` and `cluster resume` from its own
   copy of the folder. All four commands exit 0.
3. The link comes back. A robot of each region then emits 60 in the shared zone, whose budget is 100.

Expected ("old nodes that were only cut off stop on hearing another region"; promises 4 and 6): within 60 s every
node that answers shows that Violation, or a command of step 2 was refused.
`--control` has only south take north over.
"""

import shutil
import time

from rig import CONTROL, now_ms, play, say, until


def steps(t):
    t.write_mission(["north", "south"], border=True)
    t.create("north", "south")
    t.await_answer("n1", "border-zone", "clear", now_ms())
    t.await_mirror("n1")
    t.await_mirror("n4")
    lost = ["north"] if CONTROL else ["north", "south"]
    for region in lost:
        shutil.copytree(t.c, t.dir / f"against-{region}", ignore=shutil.ignore_patterns("nodes"))
    t.cut("north")
    time.sleep(4)
    for give in t.take_over, t.resume:
        for region in lost:
            given = give(
                region,
                folder=t.dir / f"against-{region}",
                ok=region == "north" and give == t.take_over,
            )
            if given.returncode:
                return False, f"refused for {region}: {given.stderr.strip()[-200:]}"
    t.heal()
    time.sleep(10)
    broken = now_ms()
    for robot in "north-b", "south-b":
        t.robots[robot].send(type="emit", amount=60)

    def answers():
        told = {
            node: {
                r["answer"]
                for r in t.stream(
                    node, f"verdicts?place=border-zone&from={broken}&to={broken + 2000}"
                )
            }
            for node in ("n1", "n4", "n1@n4", "n4@n1")
        }
        return {node: given for node, given in told.items() if given}

    if until(
        lambda: (told := answers()) and all("violation" in given for given in told.values()),
        60,
        pause=2,
    ):
        return False, f"the joint Violation is shown by {list(answers())}"
    stored = {
        robot: any(e["type"] == "emit" for e in t.stream(node, f"evidence?agent={robot}"))
        for robot, node in (("north-b", "n1"), ("south-b", "n4"))
    }
    say("the emissions are stored at their old nodes:", stored)
    return (
        True,
        f"70 s after the link came back both epochs of both regions serve, and the joint breach is {answers()}",
    )


play(steps)
