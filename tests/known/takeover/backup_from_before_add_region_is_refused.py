#!/usr/bin/env python3
"""A backup from before `add-region` cannot be restored while the new region runs.

1. A cluster with no regions, whose nodes run from copies of their folders, as on real machines. `cluster backup`.
2. `cluster add-region south`. South then shows a Violation, and a late record contradicts one of its earlier Clears.
3. The three old machines are lost. They are deployed again from `c/nodes/`, restored, started and resumed.
   South's nodes run throughout.

Expected: the old nodes serve again, and agree with south about south's place.
`--control` takes the backup after step 2.
"""

import shutil
import time

from rig import CONTROL, SetUp, now_ms, play, say, until

OLD = "n1", "n2", "n3"


def steps(t):
    t.write_mission(["north", "south"])
    t.create(deploy=True)
    quiet = t.await_answer("n1", "south-zone", "clear", now_ms())
    early = now_ms()
    t.await_answer("n1", "south-zone", "clear", early + 8000)
    if not CONTROL:
        t.order("cluster", "backup", t.dir / "monday")
    hosts = ",".join(map(t.host, ["n4", "n5", "n6"]))
    t.order("cluster", "add-region", f"south={hosts}", "--base-port", t.base, "--wait", 100)
    if CONTROL:
        t.ask("cluster", "ready")
        t.order("cluster", "backup", t.dir / "monday")
    t.robots["south-1"].send(type="emit", amount=150, t=early)
    broken = now_ms()
    t.robots["south-1"].send(type="emit", amount=150)
    t.await_answer("n4", "south-zone", "violation", broken)

    def told(node):
        now = t.windows(node, "place=south-zone")
        first, second = (
            now.get(("south-zone", at // 2000 * 2000 + 2000), {}) for at in (early, broken)
        )
        return (
            f"{'contradicted ' * bool(first.get('contradicted'))}{first.get('answer')}",
            second.get("answer"),
        )

    until(
        lambda: told("n4") == ("contradicted clear", "violation"),
        30,
        f"south's verdicts, after {quiet['from']}",
    )
    t.kill(*OLD)
    shutil.rmtree(t.dir / "machines")
    for node in OLD:
        t.deploy(node)
        restore = t.run("cluster", "restore", t.dir / "monday" / node, t.home(node), ok=False)
        say(f"restore {node}: exit {restore.returncode}: {restore.stderr.strip()[:100]}")
        if restore.returncode:
            return True, f"the backup is refused: {restore.stderr.strip()[-200:]}"
    t.start(*OLD)
    t.await_ready(*OLD)
    t.order("cluster", "resume")
    time.sleep(5)
    if until(lambda: told("n1") == told("n4"), 40):
        return False, "the old nodes agree with south"
    raise SetUp(f"a worse bug: of south's place, n4 says {told('n4')} and n1 says {told('n1')}")


play(steps)
