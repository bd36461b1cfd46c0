"""One `jigsaw status` or `jigsaw verdicts` halts all three nodes, once a site has been broken for some days.

One drone watches one site, and collects its four kinds every second, for 5 days, with windows of 1 s.
It delivers an hour at a time. Then the status and the site's verdicts are asked for.
It needs about 2 GB of disk. With --control, only the last hour is asked for.
"""

from bulk import *

DAYS = 5


def trial(rig):
    rig.row("d", at(0), kinds="a b c d")
    rig.rule("jigsaw", "collection", {"site": point(0)}, kinds=list("abcd"), within="1s")
    rig.up()
    d = Log(rig, "d", at(0))
    pattern = [e for kind in "abcd" for e in (d.event("collect", kind=kind), d.event())]
    end, step = rig.starts + DAYS * 86_400_000, 3_600_000

    def shown(t, field, value):
        limit = time.monotonic() + 90
        while rig.verdict("jigsaw", "site", t).get(field) != value:
            if time.monotonic() > limit:
                raise SetupFailed(f"no {value} at {iso(t)}")
            time.sleep(0.03)

    # An hour at a time. Each window is judged before its marker comes.
    for t in range(rig.starts, end, step):
        d.repeat(pattern, t, t + step, 125).add(d.event(t=t + step - 1), urgent=True).flush()
        shown(t + step - 1, "answer", "violation")
        d.seal(t + step).flush()
        shown(t + step - 1, "evidence", "complete")
    print(
        f"{d.count:,} events are stored and judged; the ledger has {ledger_mb(rig):.0f} MB",
        flush=True,
    )
    if not all(map(rig.alive, rig.nodes)):
        raise SetupFailed("a node was down before the query")

    day = rig.verdicts("jigsaw", "site", **{"from": end - 3_600_000, "to": end})
    print(
        f"the last hour is {len(day)} record with {sum(len(v['events']) for v in day):,} ranges of events",
        flush=True,
    )
    hour = ["verdicts", "--rule", "jigsaw", "--from", end - 3_600_000, "--to", end]
    for words in [hour] if CONTROL else [hour, ["status"], ["verdicts", "--rule", "jigsaw"]]:
        done, took = timed(rig, *words)
        print(
            *words,
            f"exited {done.returncode} after {took:.1f} s:",
            (done.stderr or done.stdout).strip().partition("\n")[0][:200],
            flush=True,
        )
        failed = done.returncode != 0 or "UNAVAILABLE" in done.stdout
        for _ in range(40 if failed else 3):
            time.sleep(any(map(rig.alive, rig.nodes)))
        dead = [n for n in rig.nodes if not rig.alive(n)]
        for n in dead:
            print(n, "has halted:", last_words(rig, n))
        if dead:
            return (
                True,
                f"one `jigsaw {words[0]}` over a {DAYS}-day Violation halted {', '.join(dead)}",
            )
    return failed, f"the last query exited {done.returncode}, and all nodes run"


main(trial, window=1000, age=DAYS * 86_400_000 + 60_000)
