#!/usr/bin/env python3
"""A plan gives a permit at another region's place, after `mission apply` has deleted all its rows.

x holds `job` at north's zone. A plan gives it at south's zone too. A new export lists only the first row, which is deleted.
After the plan's time x emits too much, inside both zones. `--control`: both zones are north's.
"""

from rig import CONTROL, Export, SetupFailed, at, decided, edge, iso, main, now, sleep_until, square


def trial(rig):
    rig.row("x", "north", at(0))
    rig.row("y", "south", at(9000))
    owners = {"first": "north", "further": "north" if CONTROL else "south"}
    zones = {name: (owner, square(0, 0, 50 + len(name))) for name, owner in owners.items()}
    rig.rule("radio", "budget", zones | {"far": ("south", square(9000))}, under=100, within="4s")
    times = iso(rig.starts), iso(rig.starts + 3_600_000)
    rig.permits = [("job", "radio", "first", "x", *times)]
    rig.up()
    x = rig.fleet()["x"]
    rig.await_clear(owners["further"], "radio", "further")
    work, due = Export(rig), edge(rig, 22)
    with (work.folder / "permits.csv").open("a") as table:
        table.write(",".join(("job", "radio", "further", "x", *times)) + "\n")
    work.apply(due)
    fresh = Export(rig)
    table = fresh.folder / "permits.csv"
    table.write_text(table.read_text().splitlines()[0] + "\n")
    fresh.apply()
    if now() > due - 6000:
        raise SetupFailed("the orders came too late")
    sleep_until(due + 3000)
    rig.command("permit", "list")
    x.record("emit", amount=150)
    acted = now()
    got = {
        place: decided(rig, owner, "radio", place, acted + 2000) for place, owner in owners.items()
    }
    return "clear" in got.values(), f"x emitted 150 of 100 after its permit was deleted: {got}"


main(trial)
