#!/usr/bin/env python3
"""`agent import` adds pictures that the log has already, if the robot has dropped its own copy of them. That is a false Violation.

1. A zone allows fewer than 5 pictures in a minute. A robot takes 3 there, which are stored and acknowledged.
2. Its disk fills up to the last MiB, and its agent is stopped. It drops its spare copies of acknowledged events to make room.
3. The disk is emptied, and the camera's card, with those same 3 pictures, is imported.

Expected ("adds only what the log lacks"): the log still has 3 pictures, and there is no Violation. A refusal would be right too.
Control: the disk does not fill up. The disk is a tmpfs, in a mount namespace of this script's own.
"""

from rig import *

COUNT = "{name: count, type: budget, places: zones.geojson, of: collect, sum: events, under: 5, within: 60s}"


def trial(rig):
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "robot", disk], check=True)
    try:
        return fly(rig, disk)
    finally:
        subprocess.run(["umount", "--lazy", disk])


def fly(rig, disk):
    rig.up([COUNT], [row()])
    spool = "--spool", disk / "spool"
    agent = rig.agent(*spool)
    robot = rig.source("main", ["position", "collect"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("count")
    began, pictures = now(), []
    for _ in range(3):
        time.sleep(2)
        pictures.append(now())
        robot.record("collect", t=pictures[-1], kind="imagery", **at())
    time.sleep(2)
    landed = now()
    rig.await_clear("count")

    if not CONTROL:
        room = os.statvfs(disk)
        (disk / "videos").write_bytes(bytes(room.f_bavail * room.f_frsize - (1 << 20)))
    time.sleep(2)
    agent.stop()
    (disk / "videos").unlink(missing_ok=True)
    card = rig.folder / "card.csv"
    card.write_text("time,lat,lon\n" + "".join(f"{t},{LAT},{LON}\n" for t in pictures))
    done = rig.run(
        "agent",
        "import",
        "d-1",
        card,
        "--cluster",
        rig.cluster,
        *spool,
        "--from",
        rfc(began),
        "--until",
        rfc(landed),
        check=False,
    )
    print(done.returncode, done.stderr)
    rig.agent(*spool)
    time.sleep(15)
    rig.show()
    stored, answers = len(rig.actions("collect")), rig.answers("count", began, now() - 5000)
    return (
        stored != 3 or "violation" in answers or "clear/contradicted" in answers,
        f"3 pictures were taken and {stored} are stored; the budget of 5 is {brief(answers)}",
    )


if "ROBOT_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv],
        {**os.environ, "ROBOT_NAMESPACE": "1"},
    )
main(trial)
