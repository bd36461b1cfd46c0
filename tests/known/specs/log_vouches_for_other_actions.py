#!/usr/bin/env python3
"""A trace that is imported from a .tlog is Clear for emission and for other kinds, of which MAVLink tells nothing.

1. A station logs a drone that hovers over a site. The log is imported with `--camera 1:stills`.
2. The roster says what the drone carries: a camera, a radio scanner (kind `radio`) and an emitter. `check` judges a rule on each.

Expected (P2, P286, P303; mavlink.md: "any other is always in doubt", and "`jigsaw import` follows the same rules"):
the rules on emission and on `radio` are Unknown, as with `agent run --udp`.
Control: the roster gives it only the camera, and then Clear is right.
"""

from autopilot import *

RULES = [
    PHOTOS,
    "{name: scans, type: collection, places: sites.geojson, kinds: [radio], within: 4s}",
    "{name: noise, type: budget, places: yard.geojson, under: 100, within: 4s}",
]


def trial(rig):
    log = Log(rig)
    drone = log.sender()
    for ms, _ in log.times(60):
        drone.fix(ms, at())
    (rig.folder / "flight.tlog").write_bytes(log.content)
    print(
        rig.run(
            "import",
            rig.folder / "flight.tlog",
            "-o",
            rig.folder / "flight",
            "--camera",
            "1:stills",
        ).stderr
    )
    mission = rig.mission(RULES, log.STARTS, 0, f"ends: {rfc(log.ms)}\n")
    rig.write(
        "roster.csv",
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range,max_emit\n"
        f"mav-1,s,r,{LAT},{LON},25,"
        + ("imagery,50,0" if CONTROL else "imagery radio,50,5000")
        + "\n",
    )
    done = rig.run("check", mission, rig.folder / "flight/trace.jsonl", "--json", check=False)
    need(done.returncode in (0, 1, 3), done.stderr)
    print(done.stderr)
    log.records = [json.loads(line) for line in done.stdout.splitlines()]
    scans, noise = log.answers("scans", 20, 40), log.answers("noise", 20, 40)
    need(scans and noise, "no verdicts")
    return (
        ("clear" in scans + noise) != CONTROL,
        f"`radio` is {brief(scans)}, and emission {brief(noise)}; check exits {done.returncode}",
    )


main(trial)
