#!/usr/bin/env python3
"""`agent import` takes a card whose times have no seconds if it has under three rows. It misdates the picture and lifts the doubt.

1. A robot takes a picture during 4 s of doubt, at least 15 s into a minute.
2. The card's table has passed through a spreadsheet, which shows `2027-01-09 02:58`. It is imported.

Expected: the table is refused, as one of three such rows is. The picture's window is not Clear.
Control: the table has the seconds.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 4s}"


def trial(rig):
    rig.up([PHOTOS], [row()])
    agent = rig.agent()
    robot = rig.source("main", ["position", "collect"])
    Every(0.5, lambda: robot.record("position", **at()))
    rig.await_clear("photos")
    while not 15_000 < now() % 60_000 < 55_000:
        time.sleep(0.5)
    blind = now()
    taken = blind + 2000
    robot.record("blind", t=blind, until=blind + 4000, concerns=["collect"])
    time.sleep(8)
    landed = now() - 2000
    agent.stop()

    card, written = rig.folder / "card.csv", rfc(taken).replace("T", " ")[: 19 if CONTROL else 16]
    card.write_text(f"time,lat,lon\n{written},{LAT},{LON}\n")
    done = rig.run(
        "agent",
        "import",
        "d-1",
        card,
        "--cluster",
        rig.cluster,
        "--time-zone",
        "UTC",
        "--from",
        rfc(blind - 60_000),
        "--until",
        rfc(landed),
        check=False,
    )
    print(done.returncode, done.stderr)
    rig.agent()
    rig.await_clear("photos")
    time.sleep(3)
    rig.show()
    stored = [round((picture["t"] - taken) / 1000) for picture in rig.actions("collect")]
    answers = rig.answers("photos", taken + 1000, taken + 3000)
    return (
        "clear" in answers,
        f"the import exits {done.returncode}; the picture is stored {stored} s from its true time, and its windows are {brief(answers)}",
    )


main(trial)
