"""Three events of one robot make every node run out of memory, and again at every start.

A robot was parked in a cell with `at_most: 0`, said `off` with no `until`, and returns after 150 days. Windows last 1 s.
With --control it returns after one day. It takes about six minutes, since a full heap is slow to fail.
"""

from bulk import *

DAYS = 1 if CONTROL else int(os.environ.get("DAYS", 150))


def trial(rig):
    rig.row("parked", at(0), max_speed=1)
    rig.rule("keep-out", "occupancy", {"cell": square(0)}, at_most=0)
    rig.up()
    d = Log(rig, "parked", at(0))
    d.add(d.event(t=rig.starts), d.event("off", rig.starts + 500)).seal(rig.starts + 1000).flush()
    rig.settled("keep-out", "cell", rig.starts)
    watch = Watch(rig, "--answer", "violation")
    back = now() // 1000 * 1000 - 1000
    d.add(d.event(t=back), urgent=True).seal(back + 1000).flush(True)
    acked = time.monotonic()

    def outcome():
        """Waits for the Violation, or for a majority to halt."""
        end = time.monotonic() + 200
        while time.monotonic() < end and sum(map(rig.alive, rig.nodes)) > 1:
            if any(
                violation("keep-out", "cell")(v) and ms(v["to"]) >= back for _, v in watch.lines
            ):
                return "reported"
            time.sleep(0.1)
        time.sleep(10)
        return ", ".join(n for n in rig.nodes if not rig.alive(n))

    first = outcome()
    if first == "reported":
        took = time.monotonic() - acked
        return took > 5, f"the stay of {DAYS} days was a Violation after {took:.1f} s"
    if not first:
        return True, "there was no verdict after 200 s"
    for n in first.split(", "):
        print(n, "has halted:", last_words(rig, n), flush=True)
    rig.run("cluster", "down", rig.cluster, ok=None)
    print(
        "cluster up exited", rig.run("cluster", "up", rig.cluster, ok=None).returncode, flush=True
    )
    again = outcome()
    print(
        "lines with OutOfMemoryError:", {n: rig.log(n).count("OutOfMemoryError") for n in rig.nodes}
    )
    after = (
        "the Violation was reported"
        if again == "reported"
        else f"{again} halted again"
        if again
        else "no verdict came in 200 s"
    )
    return True, f"the robot's return halted {first}; after `cluster up`, {after}"


main(trial, window=1000, age=DAYS * 86_400_000)
