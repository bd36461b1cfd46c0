"""A drone goes silent, and `agent reenrol` gives its name to a new log. Then the drone is opened, and its key seals the old log:
the lost windows become Clear. `key revoke --stolen` with the true time leaves them all-clear, and they can be proved.
--control: the order is `agent lose`."""

from alerts import *


def trial(rig):
    cell_mission(rig, "ab")
    rig.up()
    a, b = (Agent(rig, n, OUT).go_live() for n in "ab")
    time.sleep(4)
    a.jammed = True
    silent = now() + 3000
    time.sleep(6)
    a.stop()
    if CONTROL:
        rig.order("agent", "lose", "a", "--from", now())
    else:
        rig.order("agent", "reenrol", "a", "--key", Key("second").public)
    print("   ", rig.brief(rig.settled("crowding", "cell", silent)))
    time.sleep(8)
    stolen = now()
    time.sleep(1)
    a.mark(now())
    a.hang_up()
    a.deliver()
    wait(
        lambda: rig.verdict("crowding", "cell", silent)["answer"] == "clear",
        "the thief's Clear",
        15,
    )
    rig.order("key", "revoke", "a", "--stolen", stolen, "--key", Key("third").public)
    time.sleep(4)
    rig.show(rig.verdicts("crowding", "cell"))
    v = rig.verdict("crowding", "cell", silent)
    proved = tell(
        rig.run(
            "prove",
            "crowding",
            "cell",
            silent,
            "--out",
            rig.folder / "p.gz",
            "--cluster",
            rig.cluster,
            ok=None,
        )
    )
    return v[
        "evidence"
    ] == "complete", f"the thief's Clear is {rig.brief(v)}; prove exits {proved.returncode}"


main(trial)
