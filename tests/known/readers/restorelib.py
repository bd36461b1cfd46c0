from alerts import *


def kill(rig, *nodes):
    for node in nodes:
        pid = rig.pid(node)
        if str(rig.cluster) in Path(f"/proc/{pid}/cmdline").read_text():
            os.kill(pid, signal.SIGKILL)
    time.sleep(1.5)


def disaster(rig, backup, nodes=None, restore=True):
    """The nodes lose their disks and are restored, as docs/cluster/operations.md says."""
    nodes = nodes or rig.nodes
    kill(rig, *nodes)
    for node in nodes if restore else []:
        home = rig.cluster / "nodes" / node
        shutil.rmtree(home / "data")
        if (backup / node).exists():
            rig.run("cluster", "restore", backup / node, home)
    rig.run("cluster", "up", rig.cluster)


def redeliver(agent):
    """What `jigsaw agent run` does after a restore."""
    with agent.lock:
        agent.hang_up()
        agent.acked.clear()
        agent.unsent = list(range(1, len(agent.log) + 1))
