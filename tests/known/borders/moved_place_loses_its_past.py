#!/usr/bin/env python3
"""A place that is moved to another home, as the manual says to, loses its earlier verdicts from every question that names it.

Steps: south owns a site at the border, and its robot breaks the rule there. The site is removed, and added again with `region: north`
(docs/cluster/regions.md: "To move it, remove it and add it again"). Nothing fails. Then `verdicts --place` and `report --place` are asked.

Expected (a place "is never left out"): both still have the Violation, as `verdicts` with no `--place` does.
--control adds the site again in south.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(-150), kinds="imagery radio")
    rig.row("s-1", "south", at(20), kinds="imagery radio")
    sites = {
        "mill": ("north", point(-350)),
        "quay": ("south", point(250)),
        "gate": ("south", point(0)),
    }
    rig.rule("jigsaw", "collection", sites, kinds=["imagery", "radio"], within="4s")
    rig.up()
    robot = rig.fleet()["s-1"]
    rig.await_clear("south", "jigsaw", "gate")
    with robot.lock:
        t = now()
        robot.record("collect", kind="imagery")
        robot.record("collect", kind="radio")
    wait(
        lambda: rig.verdict("north", "jigsaw", "gate", t + 1000).get("answer") == "violation",
        "the Violation",
    )
    time.sleep(8)
    del sites["gate"]
    sleep_until(rig.apply() + 1000)
    sites["gate"] = "south" if CONTROL else "north", point(0)
    sleep_until(rig.apply() + 8000)
    broken = lambda records: sum(
        v["answer"] == "violation" and v["place"] == "gate" for v in records
    )
    if not broken(rig.verdicts("north", "jigsaw")):
        raise SetupFailed("the whole rule's verdicts lack it too")
    named = {side: broken(rig.verdicts(side, "jigsaw", "gate")) for side in rig.nodes}
    listed = rig.command("verdicts", "--place", "gate")
    report = rig.command("report", "--place", "gate")
    signed = rig.command(
        "report", "--place", "gate", "--signed", "--to", "-6s", "--out", rig.folder / "report.html"
    )
    page = (rig.folder / "report.html").read_text() if signed.returncode == 0 else "<td>Violation"
    shown = {
        "verdicts": "VIOLATION" in listed.stdout,
        "report": ",violation," in report.stdout,
        "signed report": "<td>Violation" in page.split('id="totals"')[0],
    }
    return not all(named.values()) or not all(
        shown.values()
    ), f"Violations of the place by each side's nodes: {named}; the commands show it: {shown}"


main(trial)
