#!/usr/bin/env python3
"""A signed report of a client's 4,000 sites fails with the bare words `status 414`.

1. A rule has 6,000 sites, named as `substation-north-17`.
2. `report --signed` names 4,000 of them, each by `--place`.

Expected: the report, or a refusal that says that there are too many places. With --control it names 40.
"""

from bulk import *


def trial(rig):
    rig.row("d-1", at(-5000), range=100, kinds="imagery radio")
    sites = {f"substation-north-{i}": point(i % 45 * 45, i // 45 * 45) for i in range(6000)}
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="1h")
    rig.up()
    places = [word for name in list(sites)[: 40 if CONTROL else 4000] for word in ("--place", name)]
    done, _ = timed(
        rig,
        "report",
        "--signed",
        "--from",
        rig.starts,
        "--out",
        rig.folder / "report.html",
        *places,
    )
    explained = done.returncode == 2 and "place" in done.stderr
    return (
        done.returncode != 0 and not explained,
        f"exit {done.returncode}: {done.stderr.strip()[:200] if done.returncode else 'written'}",
    )


main(trial, age=20_000)
