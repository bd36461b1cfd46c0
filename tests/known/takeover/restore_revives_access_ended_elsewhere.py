#!/usr/bin/env python3
"""A restore brings back access that a named admin had ended from their own folder.

1. Ada is an admin with a folder of her own, and Bert a viewer. The cluster is backed up.
2. Ada removes Bert.
3. All disks are lost: restore, and resume from the cluster's folder.

Expected: Bert's token is still refused. --control removes him from the cluster's folder.
"""

import json

from rig import CONTROL, play, until


def steps(t):
    t.write_mission(["north"])
    t.create()
    t.order("access", "add", "ada", "--role", "admin", "--folder", t.dir / "ada")
    bert = json.loads(t.order("access", "add", "bert", "--role", "viewer", "--json").stdout)[
        "token"
    ]
    status = lambda: t.http("n1", "incidents", bert)[0]
    until(lambda: status() == 200, 20, "Bert's access")
    t.order("cluster", "backup", t.dir / "monday")
    t.order("access", "remove", "bert", folder=None if CONTROL else t.dir / "ada")
    until(lambda: status() == 401, 20, "its end")
    t.kill(*t.homes)
    t.wipe(*t.homes)
    for node in t.homes:
        t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
    t.start(*t.homes)
    until(lambda: t.order("cluster", "resume", ok=False).returncode == 0, 120, "the resume", 2)
    until(lambda: status() in (200, 401), 60, "an answer")
    return not until(lambda: status() == 401, 5), f"Bert's token gets status {status()}"


play(steps)
