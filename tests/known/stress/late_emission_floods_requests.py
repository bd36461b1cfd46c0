"""One late emission that breaks budgets with a long lookback holds up a live Violation of another rule.

A drone returns after a day out of range. Its backlog is one emission from the start of that day, which breaks ten
nested zones under `within: 24h`. Another drone then breaks sites far away. With --control the emission is small.
"""

from bulk import *

ZONES, HOURS = int(os.environ.get("ZONES", 10)), int(os.environ.get("HOURS", 24))


def trial(rig):
    rig.row("away", at(0), max_speed=20)
    rig.row("live", at(9_000_000), kinds="p q", squad="s2")
    rig.rule(
        "radio",
        "budget",
        {f"zone{k}": square(0, 0, 100 + k) for k in range(ZONES)},
        under=1000,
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
    watch = Watch(rig, "--answer", "violation")
    time.sleep(10)

    def probe(k):
        live.add(
            *(live.event("collect", kind=kind, site=f"p{k}") for kind in "pq"), urgent=True
        ).flush()
        acked = now()
        return (watch.seen(violation("other", f"p{k}"), 60) or now()) - acked

    before = probe(0)
    if before > 1500:
        raise SetupFailed(f"the machine is too busy: {before} ms")
    away.add(away.event("emit", rig.starts + 120_000, amount=1 if CONTROL else 1000)).flush()
    acked, waits = now(), []
    while len(waits) < 15 and now() < acked + 60_000:
        time.sleep(1)
        waits.append(probe(len(waits) + 1))
    print(f"a live Violation waited {before} ms before the backlog, and after it {waits} ms")
    own = [0]
    if not CONTROL:
        present = lambda z: lambda v: violation("radio", z)(v) and ms(v["to"]) > acked
        own = [
            (watch.seen(present(f"zone{k}"), max(0.2, 120 - (now() - acked) / 1000)) or now())
            - acked
            for k in range(ZONES)
        ]
        print(f"the zones' Violations of the present window came after {own} ms")
    return (
        max(waits + own) > 5000,
        f"another rule's live Violation waited up to {max(waits)} ms, and the zones' own up to {max(own)} ms",
    )


main(trial, window=10_000, age=HOURS * 3_600_000)
