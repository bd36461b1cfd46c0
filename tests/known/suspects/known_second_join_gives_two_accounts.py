#!/usr/bin/env python3
"""A second robot joins with no spool under a name whose log has just begun, and the name then breaks `limits`.

Steps: windows last a minute. A robot joins as d-1, and its first fixes are acknowledged. Before its first marker it is swapped for
another, which joins as d-1 with a new token and no spool.

Expected (docs/robot/joining.md): the second join is refused, and names `agent reenrol`. There is no Violation.
--control swaps them after the first marker.
"""

from borrow import borrow

borrow("clients")
from rig import *

RADIO = "{name: radio, type: budget, places: zones.geojson, under: 100, within: 1m}"


def trial(rig):
    rig.starts = (now() + 20_000) // 60_000 * 60_000 + 60_000
    (rig.folder / "zones.geojson").write_text(places(zone=square(-100, 100)))
    rig.describe([RADIO], [row(kinds="")])
    mission = rig.folder / "mission.yaml"
    mission.write_text(mission.read_text().replace("window: 2s", "window: 1m"))
    rig.run("cluster", "up", rig.cluster, "--mission", mission, "--base-port", free_port(20))
    home = rig.join()
    if now() > rig.starts + 15_000:
        raise SetupError("the cluster took too long to start")
    first = rig.agent(home=home, piped=True)
    beat = Every(0.5, lambda: first.say(type="position", t=now(), **at()))
    until(max(now() + 10_000, rig.starts + (66_000 if CONTROL else 6000)))
    acknowledged = len(rig.evidence())
    if not acknowledged:
        raise SetupError("nothing is stored")
    beat.stop()
    first.kill()
    token = rig.order("agent", "join-token", "d-1").strip()
    enrol = rig.run(
        "agent",
        "enrol",
        "d-1",
        "--join-token",
        token,
        "--cluster",
        rig.folder / "second",
        check=False,
    )
    if enrol.returncode:
        return False, "the second join is refused: " + enrol.stderr.strip()[-170:]
    second = rig.agent(home=rig.folder / "second", piped=True)
    Every(0.5, lambda: second.say(type="position", t=now(), **at(20)))
    time.sleep(15)
    broke = [
        record.get("broke")
        for record in rig.ask("verdicts", "--rule", "limits")
        if record["answer"] == "violation"
    ]
    return (
        True,
        f"with {acknowledged} events stored, the second join exits 0; limits broken: {broke}",
    )


main(trial)
