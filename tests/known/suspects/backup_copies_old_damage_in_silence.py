#!/usr/bin/env python3
"""`cluster backup` copies a damaged segment under a fresh checksum and exits 0. The restore lacks acknowledged events.

Steps: store over 64 segments. Stop n3, flip one bit in its oldest segment, and start it. Back it up with `--node n3`, as the manual
allows ("one node has everything"), while n1 and n2 hold sound copies. All disks are lost. Restore n3, start all three, and resume.
It takes up to eight minutes and 4 GB of disk.

Expected: the backup has all that was acknowledged, or the command says that it does not. --control flips no bit.
"""

from aged import *


def body(folder, closers):
    cluster, confirmed = aged(folder, closers)
    backup = cluster.cli(
        "cluster", "backup", folder / "monday", "--node", "n3", "--reason", "Weekly"
    )
    say("backup:", backup.returncode, backup.stdout.strip(), backup.stderr.strip())
    if backup.returncode:
        return False, "the backup is refused: " + backup.stderr.strip()[-200:]
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        shutil.rmtree(cluster.data(node))
    restore = subprocess.run(
        [JIGSAW, "cluster", "restore", folder / "monday" / "n3", cluster.home("n3")],
        capture_output=True,
        text=True,
    )
    say("restore:", restore.returncode, restore.stdout.strip(), restore.stderr.strip())
    if restore.returncode:
        return True, "the backup exited 0, and cannot be restored: " + restore.stderr.strip()[-200:]
    for node in cluster.nodes:
        cluster.start(node)
    until(
        lambda: cluster.cli("cluster", "resume", "--reason", "Restored").returncode == 0,
        90,
        "`cluster resume`",
    )
    cluster.ready(seconds=200)
    lost = confirmed - early(cluster, "n3")
    return (
        lost,
        f"backup and restore exit 0; {len(lost)} of the first {len(confirmed)} acknowledged events are gone",
    )


run(body)
