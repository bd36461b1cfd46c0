"""Since the backup, n1 and n2 were drained and replaced. All disks are lost, and the nodes that are left never serve again.
--control: the nodes are deployed from the copy of the cluster's folder that was kept with the backup, and replaced again."""

from alerts import *


def kill_all(rig):
    for pid_file in rig.cluster.glob("nodes/*/pid"):
        pid = int(pid_file.read_text())
        command = Path(f"/proc/{pid}/cmdline")
        if command.exists() and str(rig.cluster) in command.read_text():
            os.kill(pid, signal.SIGKILL)
    time.sleep(1.5)


def replace_two(rig):
    for old, new, port in ("n1", "n4", rig.port + 9), ("n2", "n5", rig.port + 12):
        rig.order("cluster", "add", new, "--host", "127.0.0.1", "--base-port", port)
        rig.run("cluster", "up", rig.cluster)
        rig.order("cluster", "drain", old)


def trial(rig):
    cell_mission(rig, "a")
    rig.up()
    backup, kept = rig.folder / "monday", rig.folder / "kept"
    rig.order("cluster", "backup", backup)
    shutil.copytree(rig.cluster, kept, ignore=shutil.ignore_patterns("data", "pid", "rehearsal"))
    replace_two(rig)
    kill_all(rig)
    if CONTROL:
        shutil.rmtree(rig.cluster)
        kept.rename(rig.cluster)
    for home in rig.cluster.glob("nodes/*"):
        shutil.rmtree(home / "data", ignore_errors=True)
        if home.name == "n3" or CONTROL:
            rig.run("cluster", "restore", backup / home.name, home)
    if rig.run("cluster", "up", rig.cluster, ok=(0, 4)).returncode:
        rig.order("cluster", "override-gate", "--accept-loss", ok=None)
    ready = rig.run("cluster", "ready", "--wait", 10, "--cluster", rig.cluster, ok=(0, 4))
    if ready.returncode == 0:
        rig.order("cluster", "resume")
        if CONTROL:
            replace_two(rig)
    return ready.returncode, f"cluster ready exits {ready.returncode}: {ready.stderr.strip()}"


main(trial)
