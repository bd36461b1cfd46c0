"""Under retention, an old budget Violation makes later Clears of the zone unprovable, though their lookback is all there.

a emits too much in its first window and lands. The Violation keeps its whole log, so it has no base. b, of the same
squad, flies on, and its early events expire. The far-off c has marked only 40 s, which keeps all that is later.
--control: a stays under the budget.
"""

from alerts import *


def trial(rig):
    rig.rule("radio", "budget", {"zone": square(0)}, under=100, within="4s")
    rig.row("a", CELL)
    rig.row("b", OUT)
    rig.row("c", at(50_000), squad="s2")
    rig.up()
    s = rig.starts
    a, b, c = Agent(rig, "a", CELL), Agent(rig, "b", OUT), Agent(rig, "c", at(50_000))
    a.record("emit", t=s + 100, amount=10 if CONTROL else 150)
    a.record("off", t=s + 200, until=s + 3_600_000)
    a.mark(s + 100_000)
    for agent, until in (b, s + 100_000), (c, s + 40_000):
        for t in range(s, until, 500):
            agent.record(t=t)
        agent.mark(until)
    for agent in a, b, c:
        agent.deliver()
    if rig.settled("radio", "zone", s + 90_000)["answer"] != "clear":
        raise SetupFailed("the window is not Clear")
    rig.order("retention", "1s")
    gone = lambda name: [e for e in rig.stream("evidence?agent=" + name) if e.get("expired")]
    wait(lambda: gone("b"), "expiry", 50)
    time.sleep(3)
    print("    expired:", *(gone(name) for name in "abc"))
    rig.show(rig.verdicts("radio", "zone"))
    out = rig.folder / "proof.jsonl.gz"
    done = tell(
        rig.run(
            "prove", "radio", "zone", s + 90_000, "--out", out, "--cluster", rig.cluster, ok=None
        )
    )
    return done.returncode != 0, f"prove of a Clear whose lookback is kept exits {done.returncode}"


main(trial, age=120_000)
