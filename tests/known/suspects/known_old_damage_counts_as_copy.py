#!/usr/bin/env python3
"""A node with old damage says that it is ready, and acknowledged events go when the other two disks are replaced.

Steps: store over 64 segments. Stop n3, flip one bit in its oldest segment, and start it. Wait for `/v1/ready` and `cluster ready`.
Start n1 and n2 on empty disks. It takes up to eight minutes and 4 GB of disk.

Expected: "Two lost disks lose nothing if the third node was ready". The scrub begins at a random segment, so it
finds the damage in time in about one run of thirty. --control flips no bit.
"""

from aged import *


def body(folder, closers):
    cluster, confirmed = aged(folder, closers)
    if cluster.cli("cluster", "ready").returncode:
        return False, "n3 does not count as ready"
    cluster.kill("n1", "n2")
    for node in "n1", "n2":
        shutil.rmtree(cluster.data(node))
        cluster.start(node)
    cluster.ready(seconds=200)
    lost = confirmed - early(cluster, "n3")
    return (
        lost,
        f"n3 was ready; {len(lost)} of the first {len(confirmed)} acknowledged events are gone, and all three nodes are ready again",
    )


run(body)
