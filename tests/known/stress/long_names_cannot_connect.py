"""Names within the limit of 200 characters are accepted, but the agent can never deliver.

The mission and one agent have names of 170 Chinese characters, so that agent's Hello passes 1,024 bytes. A second
agent, with 130 Cyrillic letters, uses its default spool. With --control all names have as many ASCII letters.
"""

from rig import *


def trial(rig):
    rig.name, far, near = (
        ("m" * 170, "a" * 170, "b" * 130) if CONTROL else ("測" * 170, "機" * 170, "ж" * 130)
    )
    for name in far, near:
        rig.row(name, at(0), kinds="a b")
        rig.roster[name]["key"] = ""
    rig.rule("jigsaw", "collection", {"site": point(0)}, kinds=["a", "b"], within="10s")
    rig.up()
    line = json.dumps({"type": "position", "lat": at(0)[0], "lon": at(0)[1]}) + "\n"
    failed = []
    for what, name, words in (
        ("the agent with a spool of its own", far, ["--spool", rig.folder / "spool"]),
        ("the agent with the default spool", near, []),
    ):
        run = rig.start(
            "agent",
            "run",
            name,
            "--cluster",
            rig.cluster,
            *words,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        said = (
            run.communicate(line, timeout=100)[0].replace(name, "NAME").replace(rig.name, "MISSION")
        )
        print(f"{what} exited {run.returncode}:", *said.splitlines()[-4:], sep="\n    ", flush=True)
        if run.returncode != 0:
            failed.append(f"{what} exited {run.returncode}")
    return bool(failed), "; ".join(failed) or "both agents delivered"


main(trial)
