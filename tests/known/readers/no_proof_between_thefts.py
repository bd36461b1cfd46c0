"""A key is stolen and revoked, and the drone flies on with its second key. Later that one is stolen too. A Clear between the two thefts
stands, but `prove` refuses it. --control: the first order is `key rotate`."""

from alerts import *


def trial(rig):
    cell_mission(rig, "a")
    rig.up()
    a = Agent(rig, "a", OUT).go_live()
    rig.settled("crowding", "cell", now(), 60)
    a.jammed = True
    if CONTROL:
        (rig.folder / "keys").write_text(Key("second").public + " a\n")
        rig.order("key", "rotate", "--keys", rig.folder / "keys")
    else:
        rig.order("key", "revoke", "a", "--stolen", now() - 1000, "--key", Key("second").public)
    with a.lock:
        a.hang_up()
        a.key, a.jammed = Key("second"), False
    t = now() + 8000
    before = rig.settled("crowding", "cell", t, 60)
    if (before["answer"], before["evidence"]) != ("clear", "complete"):
        raise SetupFailed("no Clear under the second key")
    time.sleep(20)
    print(f"    the second theft is at +{(now() - rig.starts) // 1000} s")
    rig.order("key", "revoke", "a", "--stolen", now(), "--key", Key("third").public)
    with a.lock:
        a.hang_up()
        a.key = Key("third")
    time.sleep(8)
    rig.show(rig.verdicts("crowding", "cell"))
    v = rig.verdict("crowding", "cell", t)
    proved = tell(
        rig.run(
            "prove",
            "crowding",
            "cell",
            t,
            "--out",
            rig.folder / "p.gz",
            "--cluster",
            rig.cluster,
            ok=None,
        )
    )
    return (
        v["evidence"] != "complete" or proved.returncode,
        f"20 s before the second theft: {rig.brief(v)}; prove exits {proved.returncode}",
    )


main(trial)
