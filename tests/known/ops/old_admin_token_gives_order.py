"""A node that was cut off during `key renew-tokens` admits the old admin token, and commits its order
when the cut heals. Control: no node is cut off."""

from opslib import *


def script(t):
    write_mission(t.dir / "m", [("d-1", "s1", 54.0, -1.5)])
    t.create(t.dir / "m" / "mission.yaml")
    t.down()
    t.relay_peers()
    t.up()
    t.ask("cluster", "ready")
    old = t.token("admin")
    if not CONTROL:
        t.cut("n3")
        time.sleep(2)
    t.order("key", "renew-tokens")
    time.sleep(5)
    say(
        "5 s after the renewal, the old admin token gets",
        {n: t.http(n, "time", old)[0] for n in ("n1", "n2", "n3")},
    )
    threading.Timer(3, t.heal).start()
    body = {
        "who": "the operator who left",
        "reason": "with the old token",
        "admin_sha256": __import__("hashlib").sha256(b"B" * 43).hexdigest(),
        "read": "A" * 43,
    }
    status, text = t.http("n3", "admin/tokens-renew", old, body, timeout=30)
    say("its order at n3:", status, text.strip())
    time.sleep(5)
    ours = {n: t.http(n, "time", t.token("admin"))[0] for n in ("n1", "n2", "n3")}
    theirs = {n: t.http(n, "time", "B" * 43)[0] for n in ("n1", "n2", "n3")}
    return (
        200 in theirs.values(),
        f"an order with the replaced admin token got {status}; the administrator's new token now gets {ours}, and the one set by that order {theirs}",
    )


main(script)
