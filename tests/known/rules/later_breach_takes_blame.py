"""An honest late collect contradicts a Clear. A breach of speed from after that Clear, which has no part in the proof, gets the blame.

own*: the late record's agent makes the jump, and both arrive in one backlog. partner*: the other piece's agent makes it, at that moment.
--control: no jump.
"""

from rig import *


def trial(rig):
    cases = {
        f"{who}{i}": 20000 * (2 * i + j)
        for i in range(4)
        for j, who in enumerate(("own", "partner"))
    }
    for c, x in cases.items():
        rig.row("late-" + c, at(x), max_speed=10, kinds="imagery")
        rig.row("other-" + c, at(x), max_speed=10, kinds="coordinates", squad="s2")
    rig.rule(
        "jigsaw",
        "collection",
        {c: point(x) for c, x in cases.items()},
        kinds=["imagery", "coordinates"],
        within="4s",
    )
    rig.up()
    late, other = (
        {c: Agent(rig, who + c, at(x)).go_live() for c, x in cases.items()}
        for who in ("late-", "other-")
    )
    rig.settled("jigsaw", "own0", now(), 60)
    t = now()
    for c in cases:
        other[c].record("collect", kind="coordinates", site=c)
    for c in cases:
        if rig.settled("jigsaw", c, t + 10_000, 60)["answer"] != "clear":
            raise SetupFailed("no Clear")
    for c, x in cases.items():
        with late[c].lock, other[c].lock:
            lat, lon = at(x)
            late[c].record(
                "late", record=dict(t=t, type="collect", lat=lat, lon=lon, kind="imagery", site=c)
            )
            if not CONTROL:
                (late if c.startswith("own") else other)[c].record(where=at(x + 60))
            sender = threading.Thread(target=late[c]._deliver, args=(None, None))
            sender.start()
            other[c].deliver()
            sender.join()
    wait(
        lambda: all(rig.verdict("jigsaw", c, t + 2000).get("contradicted") for c in cases),
        "the contradictions",
    )
    time.sleep(4)
    rig.show(v for v in rig.verdicts() if v.get("contradicted") or v["rule"] == "limits")
    blamed = sorted({v["place"] for v in rig.verdicts("limits") if v.get("contradicts")})
    return blamed, f"breaches that are said to contradict a Clear which ended before them: {blamed}"


main(trial)
