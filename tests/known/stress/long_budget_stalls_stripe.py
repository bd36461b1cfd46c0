"""A budget with `within: 6h` is broken. Its Violation comes late, and so does that of any other rule.

One squad of 40 drones has 6 hours of history at 20 events a second, inside four nested zones. One live emission breaks
their budgets, and 200 ms later a site is broken. With --control the budgets have `within: 5m`.
"""

from bulk import *

AGENTS, HOURS, ZONES = 40, 6, int(os.environ.get("ZONES", 4))


def trial(rig):
    W = rig.window
    for i in range(AGENTS):
        rig.row(f"d{i}", at(i), kinds="a b")
    zones = {f"zone{k}": square(0, 0, 1000 * (k + 1)) for k in range(ZONES)}
    rig.rule("radio", "budget", zones, under=10**9, within="5m" if CONTROL else f"{HOURS}h")
    rig.rule(
        "jigsaw",
        "collection",
        {"first": point(0), "second": point(10)},
        kinds=["a", "b"],
        within="10s",
    )
    rig.up()
    fleet = [Log(rig, f"d{i}", at(i)) for i in range(AGENTS)]

    def play(start, end):
        each(
            fleet,
            lambda d: (
                d.repeat([d.event("emit", amount=1)] + [d.event()] * (W // 50 - 1), start, end, 50)
                .seal(end)
                .flush(True)
            ),
        )
        wait(
            lambda: rig.verdict("radio", "zone0", end - 1).get("answer") == "clear",
            "the Clears",
            200,
        )

    at_time = rig.starts
    while at_time < now() - 2 * W:
        until = min(at_time + 3_600_000, now() // W * W)
        play(at_time, until)
        at_time = until
    print(f"{sum(d.count for d in fleet):,} events are stored and judged", flush=True)
    watch = Watch(rig, "--answer", "violation")
    time.sleep(10)

    def collect(d, site):
        d.add(
            d.event("collect", kind="a", site=site),
            d.event("collect", kind="b", site=site),
            urgent=True,
        )

    a, b = fleet[:2]
    collect(b, "first")
    b.flush()
    acked = now()
    idle = (watch.seen(violation("jigsaw", "first"), 30) or 0) - acked
    print(f"before: a site's Violation came {idle} ms after the acknowledgement", flush=True)
    if not -1000 < idle < 1500:
        raise SetupFailed("the machine is too busy")

    a.add(a.event("emit", amount=10**9), urgent=True).flush()
    emitted = now()
    time.sleep(0.2)
    collect(b, "second")
    sent = now()
    b.flush()
    acked = now()
    site = watch.seen(violation("jigsaw", "second"), 90) or now()
    waits = [(watch.seen(violation("radio", z), 90) or now()) - emitted for z in zones]
    print(f"the budgets' Violations came {waits} ms after the emission's acknowledgement")
    print(
        f"the site's pieces were acknowledged after {acked - sent} ms; its Violation came {site - sent} ms after they were sent"
    )
    worst = max(waits)
    return (
        worst > 5000,
        f"the budgets' Violations waited up to {worst} ms, and the site's {site - sent} ms",
    )


main(trial, window=10_000, age=HOURS * 3_600_000)
