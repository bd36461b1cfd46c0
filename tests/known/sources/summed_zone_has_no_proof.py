#!/usr/bin/env python3
"""`prove` refuses a sealed Violation of a zone that regions sum up.

1. 10,001 southern agents can reach a northern zone, so it is summed.
2. One of them and a northern one emit 60 each, of a budget of 100.

Expected (docs/shift/proofs.md: a Violation can be proved once its events are sealed): `prove` exits 0.
Control: the south has one agent.
"""

from rig import *

RADIO = "{name: radio, type: budget, places: zones.geojson, under: 100, within: 10m}"


def trial(rig):
    rows = [f"n,red,north,{LAT},{LON},3,500"]
    rows += [
        f"s{i},blue{i // 500},south,{LAT},{LON},3,500" for i in range(1 if CONTROL else 10_001)
    ]
    zones = json.loads(places(zone=square(-100, 100)))
    zones["features"][0]["properties"]["region"] = "north"
    (rig.folder / "zones.geojson").write_text(json.dumps(zones))
    rig.starts = now() // WINDOW * WINDOW
    rig.describe([RADIO], rows, head="agent,squad,region,lat,lon,max_speed,range")
    founding = ["--mission", rig.folder / "mission.yaml", "--regions"]
    rig.run("cluster", "up", rig.cluster, *founding, "--base-port", free_port(100))
    for name in "n", "s0":
        agent = rig.agent(name=name, piped=True)
        for event in [dict(type="position")] * 16 + [dict(type="emit", amount=60)]:
            agent.say(t=now(), **at(), **event)
            time.sleep(0.5)
        Every(0.5, lambda agent=agent: agent.say(type="position", t=now(), **at()))
    broken = now()
    time.sleep(15)
    if (answers := rig.answers("radio", broken, broken + 1)) != ["violation"]:
        raise SetupError(f"the zone is {brief(answers)}")
    options = ["--cluster", rig.cluster, "--out", rig.folder / "proof"]
    proved = rig.run("prove", "radio", "zone", broken, *options, check=False)
    if proved.returncode and "sum this zone up" not in proved.stderr:
        raise SetupError(proved.stderr)
    return proved.returncode != 0, f"prove exits {proved.returncode}: {proved.stderr.strip()}"


main(trial)
