"""A small backlog that breaks many sites for a long lookback holds up the shard, and with it a live Violation.

A drone returns after a day out of range. Its backlog of 4,000 events holds both kinds for each of 2,000 sites, from
the start of that day, under `within: 24h`. Just after it, another drone breaks a site of another rule, far away.
With --control the backlog holds only one of the kinds.
"""

from bulk import *

SITES, HOURS = int(os.environ.get("SITES", 2000)), int(os.environ.get("HOURS", 24))


def trial(rig):
    rig.row("away", at(0), kinds="a b", max_speed=20, sensor_range=200)
    rig.row("live", at(9_000_000), kinds="p q", squad="s2")
    rig.rule(
        "jigsaw",
        "collection",
        {f"site{i}": point(i % 50, i // 50) for i in range(SITES)},
        kinds=["a", "b"],
        within=f"{HOURS}h",
    )
    rig.rule(
        "other",
        "collection",
        {f"p{k}": point(9_000_000, k) for k in range(40)},
        kinds=["p", "q"],
        within="10s",
    )
    rig.up()
    away, live = Log(rig, "away", at(0)), Log(rig, "live", at(9_000_000))
    watch = Watch(rig, "--rule", "other", "--answer", "violation")
    time.sleep(10)

    def probe(k):
        live.add(
            *(live.event("collect", kind=kind, site=f"p{k}") for kind in "pq"), urgent=True
        ).flush()
        acked = now()
        return (watch.seen(violation("other", f"p{k}"), 120) or now()) - acked

    before = probe(0)
    if before > 1500:
        raise SetupFailed(f"the machine is too busy: {before} ms")
    for first in range(0, SITES, 200):
        away.add(
            *(
                away.event("collect", rig.starts + 60_000 + 2 * i + k, kind=kind, site=f"site{i}")
                for i in range(first, first + 200)
                for k, kind in enumerate("aa" if CONTROL else "ab")
            )
        )
    away.flush()
    waits = []
    for k in range(1, 9):
        time.sleep(0.3)
        waits.append(probe(k))
    print(f"a live Violation waited {before} ms before the backlog, and after it {waits} ms")
    dead = [f"{n} ({last_words(rig, n)})" for n in rig.nodes if not rig.alive(n)]
    return (
        max(waits) > 5000 or dead,
        f"a live Violation waited up to {max(waits)} ms after its pieces were acknowledged"
        + "".join(f"; {n} halted" for n in dead),
    )


main(trial, window=10_000, age=HOURS * 3_600_000)
