#!/usr/bin/env python3
"""One flipped bit in the operator's `mission.bin` is copied into each added node. A broken budget then reads Clear.

Steps: one bit of `c/mission.bin` flips, in a corner of a zone. Two nodes are added, and two old ones drained. Six robots, of six squads,
stand in that corner and together just reach the budget.

Expected: the window is a Violation. It is also right if `cluster add` refuses the file, or the new node does not serve.
--control flips no bit.
"""

import struct

from borrow import borrow

borrow("nodes")
from rig import *

WEST, EAST, SOUTH, NORTH = -1.515, -1.5, 54.0, 54.009
HERE = {"lat": 54.0088, "lon": -1.5003}
AGENTS = [f"d{i}" for i in range(6)]


def move_corner_west(path):
    content = bytearray(path.read_bytes())
    for scale in 10**7, 1:
        east, north = (float(round(x * scale, 0 if scale > 1 else 7)) for x in (EAST, NORTH))
        at = content.find(struct.pack(">dd", east, north))
        for bit in range(52) if at >= 0 else ():
            flipped = (int.from_bytes(content[at : at + 8], "big") ^ 1 << bit).to_bytes(8, "big")
            if 0.002 < (east - struct.unpack(">d", flipped)[0]) / scale < 0.014:
                return path.write_bytes(content[:at] + flipped + content[at + 8 :])
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def body(folder, closers):
    starts = now() // 2000 * 2000
    ring = [[WEST, SOUTH], [EAST, SOUTH], [EAST, NORTH], [WEST, NORTH], [WEST, SOUTH]]
    (folder / "zones.geojson").write_text(
        json.dumps(
            {
                "type": "Feature",
                "id": "yard",
                "geometry": {"type": "Polygon", "coordinates": [ring]},
            }
        )
    )
    (folder / "roster.csv").write_text(
        "agent,squad,region,lat,lon,max_speed\n"
        + "".join(f"{a},s-{a},r,{HERE['lat']},{HERE['lon']},5\n" for a in AGENTS)
    )
    (folder / "mission.yaml").write_text(
        f"name: yard\nstarts: {starts}\nwindow: 2s\nroster: roster.csv\nrules:\n"
        "  - {name: radio, type: budget, places: zones.geojson, under: 1200, within: 4s}\n"
    )
    cluster = Cluster(folder, closers, folder / "mission.yaml")
    cluster.ready()
    if not CONTROL:
        move_corner_west(cluster.dir / "mission.bin")
    try:
        cluster.add(), cluster.add()
        cluster.ready(seconds=60)
    except SetUp as refusal:
        if CONTROL:
            raise
        return False, f"no node serves with that file: {refusal}"
    for node in "n1", "n2":
        say(
            node,
            cluster.cli("cluster", "drain", node, "--reason", "Old", "--wait", 25).stderr[-200:],
        )
    breach = (now() + 8000) // 2000 * 2000 + 500
    lines = [
        {"agent": a, "t": t, "type": "position", **HERE}
        for t in range(starts, breach + 6000, 1000)
        for a in AGENTS
    ]
    lines += [
        {"agent": a, "t": breach + 10 * i, "type": "emit", "amount": 200, **HERE}
        for i, a in enumerate(AGENTS)
    ]
    (folder / "trace.jsonl").write_text(
        "".join(json.dumps(line) + "\n" for line in sorted(lines, key=lambda line: line["t"]))
    )
    if cluster.swarm(folder / "trace.jsonl", folder / "acks").wait(90):
        raise SetUp("the swarm failed: " + (folder / "acks.log").read_text()[-300:])
    answer = lambda: next(
        (
            record["answer"]
            for record in cluster.whole("n3", f"verdicts?rule=radio&from={breach}&to={breach + 1}")
            or ()
        ),
        None,
    )
    until(lambda: answer() in ("clear", "violation"), 20)
    return (
        answer() != "violation",
        f"the robots emitted 1,200 against a budget of 1,200, and the window reads {answer()}",
    )


run(body)
