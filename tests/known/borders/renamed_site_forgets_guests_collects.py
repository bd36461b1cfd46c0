#!/usr/bin/env python3
"""When a shared site is renamed, the other region's earlier collects often do not count for the new name. A broken site turns Clear.

Steps: a robot of north has collected both kinds at each of six sites of south, naming the site. All six are Violations. The regions are
100 ms apart each way, and nothing fails. The sites are renamed, one order each, at different moments of a window.

Expected (docs/shift/mission-changes.md: "An earlier collect counts for an added site if it was made within sensor range, and
names no other site that is still there. ... A site that is redrawn or renamed counts as added"): each is a Violation under its new name.
--control lets south's own robots make the collects.
"""

from rig import *

SITES = 6


def trial(rig):
    for i in range(SITES):
        rig.row(f"n-{i}", "north", at(-20, 1000 * i), kinds="imagery radio")
        rig.row(f"s-{i}", "south", at(20, 1000 * i), kinds="imagery radio")
    sites = {f"old-{i}": ("south", point(0, 1000 * i)) for i in range(SITES)}
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="1h")
    rig.up()
    rig.relays.delay = 0.1
    fleet = rig.fleet()
    for i in range(SITES):
        for kind in "imagery", "radio":
            fleet[f"{'s' if CONTROL else 'n'}-{i}"].record("collect", kind=kind, site=f"old-{i}")
    latest = lambda place: rig.verdict("south", "jigsaw", place, now() - 6000)
    wait(
        lambda: all(latest(place).get("answer") == "violation" for place in sites),
        "the Violations",
        60,
    )
    for i in range(SITES):
        sites[f"new-{i}"] = sites.pop(f"old-{i}")
        files = {file.name: file.read_text() for file in rig.write().parent.iterdir()}
        sleep_until((now() // rig.window + 2) * rig.window + rig.window * i // SITES)
        status, said = rig.ask(
            "south",
            "admin/mission-apply",
            {"who": "a", "reason": "a trial", "files": files, "overwrite": True},
        )
        if status != 200:
            raise SetupFailed(f"the order gave {status}: {said}")
        rig.say(*json.loads(said)["changes"])
    time.sleep(12)
    poll(lambda: all(latest(place).get("answer") == "violation" for place in sites), 15)
    rig.show(map(latest, sites))
    clear = [place for place in sites if latest(place).get("answer") == "clear"]
    return bool(clear), f"{len(clear)} of {SITES} broken sites are Clear under their new names"


main(trial)
