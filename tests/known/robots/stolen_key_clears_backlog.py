"""A silent robot's key is stolen, and then seals the windows that were still open. After `key revoke` they stay all-clear.
Control: the operator dates the theft from the mission's start."""

from rig import *


def trial(rig):
    rig.up([BUDGET], lead=-40)
    stolen = now()
    before = rig.answers("budget", 0, stolen - 4000)
    if "clear" in before:
        raise SetupError("it was Clear before the theft")
    trace = rig.folder / "trace.jsonl"
    trace.write_text(
        "".join(
            json.dumps({"agent": "d-1", "t": t, "type": "position", **at()}) + "\n"
            for t in range(rig.starts, stolen + 6000, 1000)
        )
    )
    rig.run("swarm", trace, "--cluster", rig.cluster)
    rig.run(
        "key",
        "revoke",
        "d-1",
        "--stolen",
        rig.starts if CONTROL else stolen,
        "--reason",
        "captured",
        "--cluster",
        rig.cluster,
    )
    time.sleep(3)
    after = [
        r["answer"] + "/" + r["evidence"] for r in rig.windows("budget", 0, stolen - 4000).values()
    ]
    proof = rig.run(
        "prove",
        "budget",
        "zone",
        stolen - 10_000,
        "--out",
        rig.folder / "p.gz",
        "--cluster",
        rig.cluster,
        check=False,
    )
    return (
        "clear/complete" in after,
        f"at the theft {brief(before)}; now {brief(after)}; prove exits {proof.returncode}",
    )


main(trial)
