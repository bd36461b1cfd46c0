"""Two squads are jammed, and a cell's limit is changed, from now. One squad returns and delivers everything. Its `blocked` incident
and alert stay open for as long as the other is away. --control: nothing is changed."""

from alerts import *


def trial(rig):
    cell_mission(rig, "az")
    rig.up()
    hook = Hook(rig)
    rig.order("alerts", "add", "hook", hook.url, "--unknown-after", "5s", "--hold", "0s")
    a, z = (Agent(rig, n, OUT).go_live() for n in "az")
    time.sleep(2)
    a.jammed = z.jammed = True
    wait(lambda: len(hook.of("blocked")) >= 2, "both alerts")
    rig.rules["crowding"]["at_most"] = 1
    sleep_until((now() if CONTROL else rig.apply()) + 6000)
    z.jammed = False
    waits = lambda: [
        i["summary"] for i in incidents(rig, "open=true") if i.get("squad") == "squad-z"
    ]
    holds(lambda: not waits(), 45)
    rig.show(rig.verdicts("crowding", to=now() - 4000))
    hook.show()
    return waits(), f"45 s after z's return, open: {waits()}"


main(trial)
