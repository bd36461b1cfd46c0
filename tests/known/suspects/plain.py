"""The rig of ../people, with a few more calls."""

from borrow import borrow

borrow("people")
from provider import *

ONE = {"regions": ("north",), "plain": True}


def settled(rig, rule, place, t, side="north", seconds=40):
    sleep_until(t + rig.window)
    final = lambda: (
        (v := rig.verdict(side, rule, place, t)) and v.get("evidence") != "incomplete" and v
    )
    return wait(final, f"a final verdict of {rule} at {place}", seconds)


def export(rig, name):
    rig.run("mission", "export", rig.folder / name, "--cluster", rig.cluster)
    return rig.folder / name


def edit_row(folder, agent, **cells):
    import csv

    rows = list(csv.DictReader((folder / "roster.csv").read_text().splitlines()))
    rows = [row | cells if row["agent"] == agent else row for row in rows]
    with (folder / "roster.csv").open("w") as out:
        writer = csv.DictWriter(
            out, list(dict.fromkeys(key for row in rows for key in row)), lineterminator="\n"
        )
        writer.writeheader()
        writer.writerows(rows)
    return folder / "mission.yaml"
