#!/usr/bin/env python3
"""One flipped bit in one node's mission.bin makes a broken budget read Clear, on every node.

1. Three nodes, one zone with a budget of 1,000, and three squads of one robot each, all inside the zone.
2. n1 is killed. One bit of its mission.bin is flipped, in a corner of the zone. It is started again.
3. Each robot emits 400 within one second.

Expected (a damaged file is logged, and fetched or rebuilt): the window is a Violation. n1 may as well refuse
to start, since the other two go on. Control: n1 restarts with its file whole.
"""

import struct

from rig import *

WEST, EAST, SOUTH, NORTH = -1.515, -1.5, 54.0, 54.009
LAT, LON = 54.0088, -1.5003  # About 20 m inside the north-eastern corner.


def flip_a_bit(path):
    """Moves that corner some hundred metres to the west. In a format that hides the corner, any bit will do."""
    content = bytearray(path.read_bytes())
    for scale in 10**7, 1:
        east, north = (float(round(x * scale, 0 if scale > 1 else 7)) for x in (EAST, NORTH))
        at = content.find(struct.pack(">dd", east, north))
        for bit in range(52) if at >= 0 else ():
            flipped = (int.from_bytes(content[at : at + 8], "big") ^ 1 << bit).to_bytes(8, "big")
            if 0.002 < (east - struct.unpack(">d", flipped)[0]) / scale < 0.014:
                content[at : at + 8] = flipped
                path.write_bytes(content)
                return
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
    agents = ["d1", "d2", "d3"]
    (folder / "roster.csv").write_text(
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n"
        + "".join(f"{a},s-{a},r,{LAT},{LON},5,,0\n" for a in agents)
    )
    (folder / "mission.yaml").write_text(
        f"name: yard\nstarts: {starts}\nwindow: 2s\nroster: roster.csv\nrules:\n"
        "  - {name: radio, type: budget, places: zones.geojson, under: 1000, within: 4s}\n"
    )
    cluster = Cluster(folder, closers, folder / "mission.yaml")
    cluster.ready()
    cluster.kill("n1")
    if not CONTROL:
        flip_a_bit(cluster.home("n1") / "mission.bin")
    logged = len(cluster.log("n1"))
    cluster.start("n1")
    until(lambda: cluster.is_ready("n1") or cluster.children["n1"].poll() is not None, 40)
    is_ready = cluster.is_ready("n1")

    breach = (now() + 15_000) // 2000 * 2000 + 500
    lines = [
        {"agent": a, "t": t, "type": "position", "lat": LAT, "lon": LON}
        for t in range(starts, breach + 8000, 1000)
        for a in agents
    ]
    lines += [
        {"agent": a, "t": breach + 10 * i, "type": "emit", "lat": LAT, "lon": LON, "amount": 400}
        for i, a in enumerate(agents)
    ]
    (folder / "trace.jsonl").write_text(
        "".join(json.dumps(line) + "\n" for line in sorted(lines, key=lambda line: line["t"]))
    )
    if cluster.swarm(folder / "trace.jsonl", folder / "acks.jsonl").wait(90):
        raise SetUp("the swarm failed")
    time.sleep(3)

    answers = {}
    for node in cluster.nodes:
        for record in (
            cluster.whole(node, f"verdicts?rule=radio&from={breach}&to={breach + 1}") or []
        ):
            answers[node] = record["answer"]
    stored = sum(
        json.loads(line).get("amount", 0)
        for line in cluster.cli("evidence", "--json").stdout.splitlines()
    )
    if not answers or stored != 1200:
        raise SetUp(f"verdicts {answers}, and stored emissions of {stored}")
    warnings = [
        line
        for line in cluster.log("n1")[logged:].splitlines()
        if "WARN" in line or "ERROR" in line
    ]
    print(*warnings, sep="\n")
    return set(answers.values()) != {"violation"}, (
        f"the stored emissions are {stored} against a budget of 1000, and the window reads {answers};"
        f" n1 {'is' if is_ready else 'is not'} ready, and logged {sum('mission.bin' in line or 'damage' in line for line in warnings)} warnings of damage"
    )


run(body)
