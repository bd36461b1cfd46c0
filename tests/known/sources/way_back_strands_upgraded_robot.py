#!/usr/bin/env python3
"""The changelog's way back to 0.5.0 loses all that an upgraded robot has logged since the backup.

1. A cluster of 0.5.0 is backed up and upgraded. Its robot runs the new agent, and breaks a rule.
2. The backup is restored with 0.5.0 and the kept folder, and resumed. The agent runs on.
3. If the Violation is not back in 30 s, the agent of 0.5.0 is started on the same spool.

Expected (promise 1): one of the two agents delivers.
`$JIGSAW_0_5` names the launcher of 0.5.0. Control: the robot stays on 0.5.0.
"""

import rig as shared
from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
OLD, NEW = os.environ["JIGSAW_0_5"], JIGSAW


def trial(rig):
    def start_agent(program):
        return rig.start([program, "agent", "run", "d-1", "--cluster", home], piped=True)

    def is_broken_within(seconds):
        deadline = time.time() + seconds
        while "violation" not in rig.answers("photos"):
            if time.time() > deadline:
                return False
            time.sleep(2)
        return True

    shared.JIGSAW = OLD
    rig.up([PHOTOS], [row()])
    home, kept, backup = (rig.folder / name for name in ("home", "kept", "backup"))
    shutil.copytree(rig.cluster, home, ignore=shutil.ignore_patterns("nodes"))
    rig.order("cluster", "backup", backup)
    left_out = shutil.ignore_patterns("data", "rehearsal", "classes.*")
    shutil.copytree(rig.cluster, kept, ignore=left_out)
    rig.run("cluster", "down", rig.cluster)

    shared.JIGSAW = NEW
    rig.run("cluster", "up", rig.cluster)
    agent = start_agent(OLD if CONTROL else NEW)
    for event in [dict(type="position")] * 30 + [dict(type="collect", kind="imagery")]:
        agent.say(t=now(), **at(), **event)
        time.sleep(0.5)
    agent.say(type="off", t=now(), **at())
    if not is_broken_within(40):
        raise SetupError("no Violation came")
    rig.run("cluster", "down", rig.cluster)

    shared.JIGSAW, rig.cluster = OLD, kept
    for node in "n1", "n2", "n3":
        rig.run("cluster", "restore", backup / node, kept / "nodes" / node)
    rig.run("cluster", "up", kept)
    rig.order("cluster", "resume")
    if is_broken_within(30):
        return False, "the running agent brought the Violation back"
    agent.kill()
    start_agent(OLD)
    if is_broken_within(20):
        return False, "the old agent brought the Violation back"
    return True, "the Violation is gone"


main(trial)
