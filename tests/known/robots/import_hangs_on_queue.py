"""`agent import` never delivers queued events that are dated after the operator's T, and never finishes.

A robot with two feeds is out of range. Its camera dies, it collects both kinds, and it crashes 2 s later.
The operator declares it lost from a time just before the collects, and later imports its spool. Control: T is after the crash.
"""

from rig import *


def trial(rig):
    rig.up([SITES])
    spool = rig.folder / "spool"
    agent = rig.agent("--spool", spool)
    nav, camera = Feed("nav"), Feed("camera", ["collect:imagery"])
    hum = Every(0.5, lambda: camera.alive(agent))
    beat = Every(0.5, lambda: nav.event(agent, type="position", **at()))
    rig.await_clear("jigsaw")
    hum.stop()
    early = (now() // WINDOW + 1) * WINDOW
    until(early + 3000)
    acted = now()
    print(
        [
            nav.event(agent, type="collect", kind=k, site="site", **at())
            for k in ("imagery", "radio")
        ]
    )
    time.sleep(2)
    beat.stop()
    agent.kill()
    time.sleep(3)
    lost = now() // WINDOW * WINDOW if CONTROL else early
    print(
        rig.run(
            "agent",
            "lose",
            "d-1",
            "--from",
            rfc(lost),
            "--cluster",
            rig.cluster,
            "--reason",
            "crashed",
        ).stderr
    )
    time.sleep(6)
    job = rig.start(
        [JIGSAW, "agent", "import", "d-1", spool, "--cluster", rig.cluster, "--reason", "found"]
    )
    try:
        ended = f"exited {job.process.wait(70)}"
    except subprocess.TimeoutExpired:
        ended = "is still running after 70 s"
    time.sleep(4)
    stored = sum(e["type"] == "collect" for e in rig.evidence())
    return (
        stored < 2,
        f"the import {ended}; {stored} of 2 collects are stored; from them on the site is {brief(rig.answers('jigsaw', acted, acted + 28_000))}",
    )


main(trial)
