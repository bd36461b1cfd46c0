#!/usr/bin/env python3
"""`status --region south` lists north as CLEAR with no open incident while north is in Violation. So does the console's board.

Steps: two regions share one site. A northern robot breaks another site, which is north's alone. `status --region south` is read, and
`/v1/overview` with the token of an operator of the south, from which the board draws its cards.

Expected: north's row is left out, or does not say clear.
--control breaks nothing, and expects no row to say otherwise.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0), kinds="imagery radio")
    rig.row("n-2", "north", at(5000), kinds="imagery radio")
    rig.row("s-1", "south", at(5100), kinds="imagery radio")
    places = {
        "mill": ("north", point(0)),
        "ford": ("north", point(5050)),
        "quay": ("south", point(5150)),
    }
    rig.rule("jigsaw", "collection", places, kinds=["imagery", "radio"], within="5m")
    rig.up()
    robot = rig.fleet()["n-1"]
    sam = rig.person("sam", "operator", "south")
    rig.await_calm("south")
    if not CONTROL:
        for kind in "imagery", "radio":
            robot.record("collect", kind=kind, site="mill")
        wait(
            lambda: rig.document("south", "overview", region="north")["answer"] == "violation",
            "the Violation",
        )
    truth = rig.document("south", "overview", region="north")["answer"]
    line = [
        " ".join(line.split())
        for line in rig.command("status", "--region", "south").stdout.splitlines()
        if line.split()[1:2] == ["north"]
    ][:1]
    cards = lambda: [
        row
        for row in json.loads(rig.ask("south", "overview", token=sam)[1])["regions"]
        if row["region"] == "north"
    ]
    card = poll(lambda: [row["all_clear"] for row in cards() if row["all_clear"]], 5)
    wrong = truth == "violation" and (card or any(one.startswith("CLEAR") for one in line))
    return (
        wrong,
        f"north is {truth}; `status --region south` lists {line}; its card says All clear to the south's operator: {bool(card)}",
    )


main(trial)
