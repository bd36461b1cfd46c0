"""After one late start of a fleet, the ledger grows by 20 MB a window, and `status` slows or is Unavailable.

500 drones begin an hour after the mission's start, so each log opens with `blind`, as the agent library's does. They
then park with `off` and send nothing more. 2,000 sites with `within: 6h` lie within their reach. No node fails.
With --control the drones were parked from the start, with no `blind`. It needs about 2 GB of disk.
"""

from bulk import *

AGENTS, SITES = 500, 2000


def trial(rig):
    W = rig.window
    for i in range(AGENTS):
        rig.row(f"d{i}", at(i * 20), max_speed=20, kinds="a b", squad=f"s{i // 40}")
    rig.rule(
        "jigsaw",
        "collection",
        {f"site{i}": point(i % 50 * 400, i // 50 * 400) for i in range(SITES)},
        kinds=["a", "b"],
        within="6h",
    )
    rig.up()
    t = now() // W * W

    def begin(i):
        d = Log(rig, f"d{i}", at(i * 20))
        first = (
            d.event("off", rig.starts, until=t - 2000)
            if CONTROL
            else d.event("blind", rig.starts, until=t - 2000)
        )
        d.add(first, d.event(t=t - 2000), d.event("off", t - 1000, until=t + 86_400_000)).seal(
            t
        ).flush(True)

    each(range(AGENTS), begin)
    time.sleep(60)
    unavailable = 0
    for k in range(5):
        if k == 2:  # By now the windows of the past hour are settled.
            since, size = now(), ledger_mb(rig)
        done, took = timed(rig, "status")
        print(
            f"status took {took:.1f} s, with a ledger of {ledger_mb(rig):.0f} MB:",
            done.stdout.partition("\n")[0],
            flush=True,
        )
        unavailable += "UNAVAILABLE" in done.stdout
        time.sleep(10)
    print(
        "".join(
            f"    {line}\n"
            for line in done.stdout.splitlines()
            if "UNAVAILABLE" in line or "serving" in line
        ),
        end="",
    )
    each_window = (ledger_mb(rig) - size) / ((now() - since) / W)
    seen = f"status was Unavailable {unavailable} times of 5, and each ledger grew by {each_window:.1f} MB a window ({each_window * 2160 / 1000:.0f} GB in 6 h)"
    return unavailable >= 2 or each_window > 5, seen


main(trial, window=10_000, age=3_600_000)
