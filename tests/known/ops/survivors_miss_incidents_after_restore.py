"""Six nodes. n4 to n6 lose their disks and are restored; n1 to n3 survive. The survivors' incident books keep a cursor
beyond the end of the restored shard's ledger. They answer 503 until the ledger has grown that far, and then skip all
that came meanwhile: a new Violation is never an incident on them. Control: n4 to n6 only restart, with their disks."""

from opslib import *

SITE_B = "n4", "n5", "n6"
SPOTS = {"south": (50.0, -1.5), "north": (54.0, -1.5)}


def script(t):
    m = t.dir / "m"
    write_mission(
        m,
        [(f"d-{n}", n, *at) for n, at in SPOTS.items()],
        window=1,
        sites=[point(n, *at) for n, at in SPOTS.items()],
        zones=[square(n, *at) for n, at in SPOTS.items()],
    )
    t.create(m / "mission.yaml", nodes=6)
    robots = {n: Robot(t, f"d-{n}", *at) for n, at in SPOTS.items()}
    t.order("cluster", "backup", t.dir / "monday")
    time.sleep(25)
    t.kill(*SITE_B)
    if not CONTROL:
        t.wipe(*SITE_B)
        for node in SITE_B:
            t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
    t.up()
    time.sleep(3)
    for robot in robots.values():
        robot.send(type="emit", amount=5000)
    broken = lambda: {
        r["place"]
        for r in t.lines("verdicts", "--rule", "radio", ok=False)
        if r["answer"] == "violation"
    }
    until(lambda: len(broken()) == 2, 40, "both Violations")

    def breaches(node):
        status, text = t.http(node, "incidents?kind=breach")
        return (
            sorted(i["place"] for i in json.loads(text)["incidents"]) if status == 200 else status
        )

    began = time.time()
    until(lambda: all(isinstance(breaches(node), list) for node in ("n1", "n2")), 100, pause=2)
    say(f"n1 and n2 refused to list incidents for {time.time() - began:.0f} s")
    time.sleep(8)
    known = {node: breaches(node) for node in ("n1", "n2", "n4")}
    return any(
        v != sorted(SPOTS) for v in known.values()
    ), f"`verdicts` has Violations at {sorted(broken())}; the nodes list breaches at {known}"


main(script)
