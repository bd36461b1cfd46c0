"""Lines that wait for the cluster's time must not be moved by a later sleep. A right product passes.

A robot with a numbered feed boots out of range, collects both kinds, sleeps for five minutes and wakes
in range. With --two-naps it has the cluster's time, loses the link, naps, collects, and sleeps.
A sleep is played as the agent sees it: its monotonic clock counts nothing, while its system clock
(libfaketime), its boot-time clock (boottime.c, which needs gcc) and the cluster's time go on by 300 s.
No window that the collects broke may be Clear, and no other a Violation. Control: there is no sleep.
"""

import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(Path("../shared/bugs/robots").resolve()))

from rig import *

TWO_NAPS = "--two-naps" in sys.argv


def trial(rig):
    rig.up([SITES], lead=16 if TWO_NAPS else 0)
    shim, slept_file = rig.folder / "boottime.so", rig.folder / "slept"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, HERE / "boottime.c"], check=True)
    slept_file.write_text("0")
    faked = rig.faked(0)
    env = faked | {"LD_PRELOAD": f"{shim} {faked['LD_PRELOAD']}", "SLEPT_FILE": str(slept_file)}
    slept = [0]
    feed = Feed("main", clock=lambda: now() + slept[0] * 1000)

    def patrol():
        return Every(0.5, lambda: feed.event(agent, type="position", **at()))

    def sleep(seconds):
        slept[0] += seconds
        (rig.folder / "slept.new").write_text(str(slept[0]))
        (rig.folder / "slept.new").replace(slept_file)
        rig.set_clock(slept[0])
        time.sleep(2.2)

    if TWO_NAPS:
        agent = rig.agent(env=env)
        beat = patrol()
        rig.await_clear("jigsaw")
        rig.down()
        beat.stop()
        sleep(10)
    else:
        rig.down()
        agent = rig.agent(env=env)
    feed.event(agent, type="position", **at())
    beat = patrol()
    time.sleep(5)
    acted = feed.clock()
    print(
        [
            feed.event(agent, type="collect", kind=k, site="site", **at())
            for k in ("imagery", "radio")
        ]
    )
    time.sleep(2)
    beat.stop()
    sleep(0 if CONTROL else 300)
    woke = feed.clock()
    patrol()
    up = [JIGSAW, "cluster", "up", rig.cluster]
    subprocess.run(up, env=os.environ | faked, check=True, capture_output=True)
    deadline = time.time() + 60
    while not any(e["t"] > woke + 6000 for e in rig.evidence()):
        if time.time() > deadline:
            raise SetupError("the log never passed the waking")
        time.sleep(2)
    time.sleep(6)
    print(others(rig.evidence()))
    broken = rig.answers("jigsaw", acted + 500, acted + (8000 if CONTROL else 28_000))
    rest = rig.answers("jigsaw", 0, acted - 2500) + rig.answers("jigsaw", acted + 33_000)
    if not broken:
        raise SetupError("the broken windows have no verdict")
    return (
        "clear" in broken or "violation" in rest,
        f"the broken windows are {brief(broken)}; the others are {brief(rest)}",
    )


main(trial)
