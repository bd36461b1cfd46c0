"""While a squad mate is unsealed, `missing` describes a lost agent by its roster row.

d-2 is sealed through 200 s, 2.5 km from the cell `far`, and is declared lost from 220 s. d-1 is
jammed at `far`, and d-3 at `near`. --control: d-1 and d-3 are in another squad than d-2.
"""

import time

from shift import CONTROL, LAT, LON, SetUp, box, iso, main, north


def case(shift):
    start = (int(time.time()) - 280) // 10 * 10_000
    end = start + 220_000
    shift.write(
        "mission.yaml",
        f"""name: shift
starts: {iso(start)}
ends: {iso(end)}
roster: roster.csv
rules:
  - {{name: crowding, type: occupancy, places: cells.geojson, at_most: 3}}
""",
    )
    where = {"d-1": north(2500), "d-2": LAT, "d-3": LAT}
    shift.write(
        "roster.csv",
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n"
        + "".join(
            f"{name},{'other' if CONTROL and name != 'd-2' else 's'},r,{lat},{LON},20,,0\n"
            for name, lat in where.items()
        ),
    )
    shift.places("cells.geojson", box("near", 0), box("far", 2500))
    shift.trace(
        [
            {"agent": name, "t": t, "type": "position", "lat": lat, "lon": LON}
            for t in range(start, start + 204_000, 1000)
            for name, lat in where.items()
        ]
        + [{"t": start + 203_500, "link": "jam", "agents": list(where)}]
    )
    shift.up()
    shift.play()
    shift.order("agent", "lose", "d-2", "--from", iso(end))
    sealed = shift.records("agent", "show", "d-2")[0]["sealed_ms"]
    stored = len(shift.records("evidence", "--agent", "d-2"))
    if sealed != start + 200_000:
        raise SetUp(f"d-2 is sealed through {iso(sealed)}")
    time.sleep(3)
    named = {
        record["place"]: [gap for gap in record["missing"] if gap["agent"] == "d-2"]
        for record in shift.records("verdicts", "--rule", "crowding", "--from", iso(end - 10_000))
    }
    bug = bool(named["far"]) or any(
        gap["first"] <= 200 or gap["since"] != iso(sealed) for gap in named["near"]
    )
    return bug, (
        f"d-2 has {stored} events stored and is sealed through {iso(sealed)}; `missing` at "
        f"near: {named['near']}; at far, out of its reach: {named['far']}"
    )


main(case)
