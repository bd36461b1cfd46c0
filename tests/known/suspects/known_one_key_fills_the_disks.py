#!/usr/bin/env python3
"""One robot stores its quota for the mission's whole past at once. The disks fill, and another robot's breach is never shown.

Steps: a mission is an hour old, and each node has 50 MB of room above its reserve. A broken robot sends 100 MB of padded fixes from
that hour at once. At its live quota that would take ten minutes. A sound robot, 50 km away, then breaks a budget.

Expected (one broken agent delays no other's verdicts; docs/cluster/security.md states the allowance): the Violation is shown.
--control sends 8 MB. A library tells the nodes that their disks are full once `data/` has grown by that room. It needs gcc.
"""

import gzip

from borrow import borrow

borrow("nodes")
from rig import *


def body(folder, closers):
    starts = (now() - 3_600_000) // 10_000 * 10_000
    ring = [
        [-0.7 + x, 54 + y]
        for x, y in (
            (-0.002, -0.001),
            (0.002, -0.001),
            (0.002, 0.001),
            (-0.002, 0.001),
            (-0.002, -0.001),
        )
    ]
    (folder / "zones.geojson").write_text(
        json.dumps(
            {
                "type": "Feature",
                "id": "port",
                "geometry": {"type": "Polygon", "coordinates": [ring]},
            }
        )
    )
    (folder / "roster.csv").write_text(
        "agent,squad,region,lat,lon,max_speed,range\nbroken,a,r,54,-1.5,5,100\nsound,b,r,54,-0.7,5,100\n"
    )
    (folder / "mission.yaml").write_text(
        f"name: full\nstarts: {starts}\nwindow: 10s\nroster: roster.csv\nrules:\n"
        "  - {name: radio, type: budget, places: zones.geojson, under: 100, within: 1s}\n"
    )
    small, full = fillable_disk(folder)
    os.environ.update(small)
    cluster = Cluster(folder, closers, folder / "mission.yaml")
    del os.environ["LD_PRELOAD"]
    cluster.ready()
    used = lambda: min(
        int(
            subprocess.run(["du", "-sb", cluster.data(node)], capture_output=True).stdout.split()[0]
        )
        for node in cluster.nodes
    )
    before, breach = used(), now() + 70_000
    with gzip.open(folder / "trace.jsonl.gz", "wt", compresslevel=1) as trace:
        for i in range(2000 if CONTROL else 25_000):
            trace.write(
                json.dumps(
                    {
                        "agent": "broken",
                        "t": starts + 50 * i,
                        "type": "position",
                        "lat": 54,
                        "lon": -1.5,
                        "pad": "x" * 3950,
                    }
                )
                + "\n"
            )
        trace.write(
            json.dumps(
                {
                    "agent": "sound",
                    "t": breach,
                    "type": "emit",
                    "amount": 150,
                    "lat": 54,
                    "lon": -0.7,
                }
            )
            + "\n"
        )
    cluster.swarm(folder / "trace.jsonl.gz", folder / "acks")
    began = now()
    if until(lambda: used() - before > 50_000_000, (breach - now()) / 1000 - 10):
        full.touch()
    grown, seconds = (used() - before) // 1_000_000, (now() - began) // 1000
    sleep_until(breach)
    shown = until(
        lambda: any(
            r["answer"] == "violation"
            for r in cluster.whole("n1", f"verdicts?rule=radio&from={breach}") or ()
        ),
        20,
    )
    return (
        not shown,
        f"one robot's backlog took {grown} MB of each disk in {seconds} s; the other's Violation is shown: {bool(shown)}",
    )


run(body)
