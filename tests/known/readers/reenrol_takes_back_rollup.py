"""Agent a is sealed, so its roll-ups are Clear, while a jammed z keeps the cell open. `agent reenrol a --from` a past time makes them
Unknown, with no mark. --control: the order applies from now."""

from alerts import *


def trial(rig):
    cell_mission(rig, "az")
    rig.row("m", OUT, max_speed=500, squad="squad-m")
    rig.row("z", OUT, max_speed=500, squad="squad-z", region="r2")
    rig.up()
    Agent(rig, "a", OUT).go_live(), Agent(rig, "m", OUT).go_live()
    t = now() // 2000 * 2000 + 2000
    sleep_until(t + 7000)
    look = lambda: [
        rig.verdicts(rollup=level, name=name, **{"from": t, "to": t + 1})[0]
        for level, name in (("agent", "a"), ("squad", "squad-a"), ("region", "r1"))
    ]
    rig.show(before := look())
    if any(v["answer"] != "clear" for v in before):
        raise SetupFailed("no Clear")
    rig.order(
        "agent", "reenrol", "a", "--key", Key("second").public, *([] if CONTROL else ["--from", t])
    )
    time.sleep(4)
    rig.show(after := look())
    back = [v for v in after if v["answer"] == "unknown" and v["evidence"] == "incomplete"]
    return (
        back,
        f"{len(back)} of the Clears of the agent, its squad and its region are Unknown again",
    )


main(trial)
