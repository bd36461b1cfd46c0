#!/usr/bin/env python3
"""On a tight disk a long backlog has one copy. One flipped bit loses lines that were answered, and the log is never sealed again.

Steps: a robot has a disk of 60 MiB, and its agent a small heap. It is jammed, and records 8 MB of lines. Its agent is stopped, one bit
of the backlog's oldest file flips, and the agent starts again, in range.

Expected (`recorded` means synced): every answered line is stored, or a `blind` stands for
what is gone and later windows are decided. --control flips no bit. The disk is a tmpfs, in a mount namespace of this script's own.
"""

from borrow import borrow

borrow("clients")
from rig import *

RADIO = "{name: radio, type: budget, places: zones.geojson, under: 100, within: 2s}"
SMALL = {"JIGSAW_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1 -Xmx48m"}
LINES = 2100


def trial(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "robot", disk], check=True)
    try:
        return fly(rig, disk / "spool")
    finally:
        subprocess.run(["umount", "--lazy", disk])


def fly(rig, spool):
    rig.up([RADIO], [row(kinds="", max_emit=1000)])
    port = free_port(1, skip=40)
    relay = rig.start([JIGSAW, "relay", "--cluster", rig.cluster, "--listen", port])
    agent = rig.agent("--spool", spool, "--via", f"127.0.0.1:{port}", env=SMALL)
    robot = rig.source("robot", ["position", "emit"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("radio")
    relay.kill()
    for _ in range(LINES):
        robot.record("position", pad=os.urandom(1900).hex(), **at())
    if not robot.flush(60) or rig.troubles:
        raise SetupError(f"the lines were not all recorded: {rig.troubles[:1]}")
    time.sleep(3)
    agent.stop()
    print(
        {
            str(file.relative_to(spool)): file.stat().st_size
            for file in spool.rglob("*")
            if file.is_file()
        }
    )
    files = [file for file in sorted(spool.rglob("delivered-*")) if file.stat().st_size > 500_000]
    if not files:
        raise SetupError("the backlog has not left memory")
    content = bytearray(files[0].read_bytes())
    content[len(content) // 2] ^= not CONTROL
    files[0].write_bytes(content)
    rig.agent("--spool", spool, env=SMALL)
    time.sleep(30)
    stored, answers = (
        sum("pad" in event for event in rig.evidence()),
        rig.answers("radio", now() - 14_000, now() - 6000),
    )
    return (
        stored < LINES and "clear" not in answers,
        f"{stored} of {LINES} answered lines are stored; the latest windows read {brief(answers)}",
    )


if "ROBOT_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv],
        {**os.environ, "ROBOT_NAMESPACE": "1"},
    )
main(trial)
