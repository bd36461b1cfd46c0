"""K29. The read token in a revoked node's folder still works. Control: `key renew-tokens` follows."""

from opslib import *


def script(t):
    write_mission(t.dir / "m", [("d-1", "s1", 54.0, -1.5)])
    t.create(t.dir / "m" / "mission.yaml")
    t.ask("cluster", "ready")
    held = t.token("read", t.home("n2"))
    t.order("cluster", "revoke", "n2")
    if CONTROL:
        t.order("key", "renew-tokens")
    time.sleep(3)
    got = {
        route: t.http("n1", route, held)[0] for route in ("verdicts", "evidence?agent=d-1", "audit")
    }
    return 200 in got.values(), f"the token from the revoked n2's folder gets {got}"


main(script)
