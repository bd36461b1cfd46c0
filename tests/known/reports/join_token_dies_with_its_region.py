#!/usr/bin/env python3
"""A join token that is still valid cannot enrol its robot after a take-over, and the command says for ever to run it again.

1. A cluster has two regions. A join token is made for the northern robot d-2.
2. The north's nodes are killed, and its partner takes it over. It is resumed.
3. A fresh token enrols d-3, which shows that the stand-ins serve. Then d-2 tries its own token, for 30 s.

Expected (a token works for a day, and a take-over is not among what ends it): d-2 joins, or is told that it needs a new token.
Control: d-2's token is made after the take-over.
"""

import os
import re
import signal
import time

from rig import CONTROL, expect, last_line, need, now, play, wait_for

ROSTER = (
    "agent,squad,region,lat,lon,max_speed,range\n"
    + "".join(f"d-{i},survey,north,53.99,-1.54,20,500\n" for i in (1, 2, 3))
    + "g-1,guard,south,50.9,-1.54,0,100\n"
)


def trial(rig):
    def token(robot):
        return rig.write(f"{robot}.token", rig.order("agent", "join-token", robot))

    def enrol(robot, file):
        return rig.run(
            "agent", "enrol", robot, "--join-token", f"@{file}", "--cluster", rig.folder / robot
        )

    def carried_out(*order):
        return wait_for(
            lambda: rig.run(*order, "--cluster", rig.cluster, "--reason", "Fire").returncode == 0,
            60,
            3,
        )

    rig.must(
        "cluster",
        "up",
        rig.cluster,
        "--mission",
        rig.mission(now(), "type: occupancy, at_most: 0", roster=ROSTER),
        "--regions",
        "--base-port",
        rig.ports(40),
    )
    early = token("d-2")
    time.sleep(6)
    for node in ("n1", "n2", "n3"):
        os.kill(int((rig.cluster / "nodes" / node / "pid").read_text()), signal.SIGKILL)
    time.sleep(6)
    need(carried_out("cluster", "take-over", "north"), "the take-over was refused")
    need(carried_out("cluster", "resume", "--region", "north"), "the north was not resumed")
    fresh = enrol("d-3", token("d-3"))
    need(fresh.returncode == 0, f"a fresh token does not work: {last_line(fresh.stderr)}")
    file, tries = token("d-2") if CONTROL else early, []
    wait_for(lambda: tries.append(enrol("d-2", file)) or tries[-1].returncode != 4, 30, 3)
    expect(
        tries[-1].returncode == 0
        or re.search(r"(new|another|fresh) (join )?token", tries[-1].stderr),
        f"{len(tries)} tries with a valid token failed: {last_line(tries[-1].stderr)}",
    )
    return f"`agent enrol` said: {last_line(tries[-1].stderr)}"


play(trial)
