"""`mission apply --from <the present window's start>` is accepted, and every squad then reads its whole history again.

One squad of 40 drones has 12 hours of history at 20 events a second. The order only adds a far site. Half of a 60 s
budget was emitted before the order, and the other half is emitted after it. With --control the order has no --from.
"""

from bulk import *

AGENTS, HOURS = 40, int(os.environ.get("HOURS", 12))


def trial(rig):
    W = rig.window
    for i in range(AGENTS):
        rig.row(f"d{i}", at(i), kinds="a b")
    rig.rule("radio", "budget", {"zone": square(0, 0, 1000)}, under=10**9, within="60s")
    sites = {"first": point(0)}
    rig.rule("jigsaw", "collection", sites, kinds=["a", "b"], within="30s")
    rig.up()
    fleet = [Log(rig, f"d{i}", at(i)) for i in range(AGENTS)]
    at_time = rig.starts
    while at_time < now() // W * W:
        end = min(at_time + 3_600_000, now() // W * W)
        each(
            fleet,
            lambda d: (
                d.repeat(
                    [d.event("emit", amount=1)] + [d.event()] * (W // 50 - 1), at_time, end, 50
                )
                .seal(end)
                .flush(True)
            ),
        )
        wait(
            lambda: rig.verdict("radio", "zone", end - 1).get("answer") == "clear",
            "the Clears",
            200,
        )
        at_time = end
    print(f"{sum(d.count for d in fleet):,} events are stored and judged", flush=True)
    watch = Watch(rig, "--answer", "violation")
    sites["far"] = point(500_000)
    changed = rig.write()

    start = (now() + 5000) // W * W + W
    sleep_until(start + 500)
    d = fleet[-1]
    d.add(d.event("emit", amount=6 * 10**8), urgent=True).flush()
    time.sleep(3)
    rig.apply(changed, *([] if CONTROL else ["--from", start]))
    time.sleep(0.5)
    d.add(d.event("emit", amount=6 * 10**8), urgent=True).flush()
    acked = now()
    waited = (watch.seen(violation("radio", "zone"), 120) or now()) - acked
    for line in {
        l.split(" - ")[-1][-110:] for n in rig.nodes for l in rig.log(n).splitlines() if "anew" in l
    }:
        print("a node's log:", line)
    return (
        waited > 5000,
        f"the budget's Violation came {waited} ms after its last piece was acknowledged",
    )


main(trial, window=30_000, age=HOURS * 3_600_000)
