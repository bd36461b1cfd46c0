"""A cluster whose one squad has over 64 segments, and one flipped bit in the oldest of n3's. It needs 4 GB of disk."""

import gzip

from borrow import borrow

borrow("nodes")
from rig import *

AGENTS = [f"d{i}" for i in range(12)]
SECONDS, EACH_SECOND, EARLY_S = 1400, 20, 200


def segments(cluster, node):
    return sorted(
        cluster.data(node).glob("*/segment-*"), key=lambda file: int(file.name.split("-")[1])
    )


def early(cluster, node):
    """The numbers that a node gives for the first minutes, in answers that claim to be whole."""

    def numbers(agent):
        lines = cluster.whole(
            node, f"evidence?agent={agent}&to={cluster.starts + EARLY_S * 1000}", 20
        )
        return lines is not None and [{line["seq"] for line in lines if "seq" in line}]

    return {
        (agent, seq)
        for agent in AGENTS
        for seq in until(lambda: numbers(agent), 40, "a whole answer")[0]
    }


def aged(folder, closers):
    """Returns the cluster, and its earliest acknowledged events."""
    starts = (now() - (SECONDS + 20) * 1000) // 10_000 * 10_000
    ring = [
        [-1.5 + x, 54 + y]
        for x, y in (
            (-0.002, -0.001),
            (0.002, -0.001),
            (0.002, 0.001),
            (-0.002, 0.001),
            (-0.002, -0.001),
        )
    ]
    zone = {"type": "Feature", "id": "zone", "geometry": {"type": "Polygon", "coordinates": [ring]}}
    (folder / "zones.geojson").write_text(
        json.dumps({"type": "FeatureCollection", "features": [zone]})
    )
    (folder / "roster.csv").write_text(
        "agent,squad,region,lat,lon,max_speed\n"
        + "".join(f"{agent},s,r,54,-1.5,5\n" for agent in AGENTS)
    )
    (folder / "mission.yaml").write_text(
        f"name: aged\nstarts: {starts}\nwindow: 10s\nroster: roster.csv\nrules:\n"
        "  - {name: radio, type: budget, places: zones.geojson, under: 1000, within: 1s}\n"
    )
    with gzip.open(folder / "trace.jsonl.gz", "wt", compresslevel=1) as trace:
        for t in range(starts, starts + SECONDS * 1000, 1000 // EACH_SECOND):
            trace.write(
                "".join(
                    f'{{"agent":"{agent}","t":{t},"type":"position","lat":54,"lon":-1.5,"note":"{"x" * 3950}"}}\n'
                    for agent in AGENTS
                )
            )
    cluster = Cluster(folder, closers, folder / "mission.yaml")
    cluster.starts = starts
    if cluster.swarm(folder / "trace.jsonl.gz", folder / "acks").wait(420):
        raise SetUp("swarm: " + (folder / "acks.log").read_text()[-400:])
    cluster.ready()
    played = time.time()
    say("n3 has", len(segments(cluster, "n3")), "segments")
    if len(segments(cluster, "n3")) < 70:
        raise SetUp("too few segments")
    confirmed = {
        (ack["agent"], seq)
        for ack in json_lines(folder / "acks")
        for seq in range(ack["first"], min(ack["last"], EARLY_S * EACH_SECOND) + 1)
    }
    # A checkpoint covers the old events, so a start does not fold them again.
    until(
        lambda: any(
            file.stat().st_mtime > played for file in cluster.data("n3").glob("folds-*/checkpoint")
        ),
        30,
    )
    cluster.kill("n3")
    oldest = segments(cluster, "n3")[0]
    content = bytearray(oldest.read_bytes())
    content[len(content) // 2] ^= not CONTROL
    oldest.write_bytes(content)
    cluster.start("n3")
    cluster.ready()
    cluster.noticed = "damage" in cluster.log("n3")
    say(f"n3 is ready; {oldest.name} has {len(content)} bytes; damage noticed: {cluster.noticed}")
    return cluster, confirmed
