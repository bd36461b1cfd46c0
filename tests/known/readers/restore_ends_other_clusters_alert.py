"""Two clusters run the same mission and alert one Alertmanager. The first has a breach that goes on. The second is restored and
resumed, and ends the first one's alert: the pager is told `resolved`. --control: the second one's mission has another name."""

from restorelib import *


def trial(rig):
    cell_mission(rig, "ab")
    rig.up()
    am = Alertmanager(rig)
    other = Rig()
    rig.closers.append(other.close)
    other.name = "other" if CONTROL else rig.name
    cell_mission(other, "ab")
    other.up()
    for one in rig, other:
        one.order("alerts", "add", "am", am.url, "--format", "alertmanager", "--hold", "0s")
    Agent(rig, "a", CELL).go_live(), Agent(rig, "b", OUT).go_live()
    calm = [Agent(other, n, OUT).go_live() for n in "ab"]
    wait(lambda: am.active("breach"), "the breach's alert")
    other.order("cluster", "backup", other.folder / "monday")
    disaster(other, other.folder / "monday")
    for agent in calm:
        redeliver(agent)
    wait(lambda: am.active("restore"), "the restore's alert")
    other.order("cluster", "resume")
    pages = lambda: [
        (t - rig.starts, x["labels"]["id"], x["status"], x["annotations"]["summary"])
        for t, m in am.pager.got
        for x in m["alerts"]
        if x["labels"]["alertname"] == "jigsaw_breach"
    ]
    ended = holds(lambda: [p for p in pages() if p[2] == "resolved"], 50)
    print(
        "    still open:",
        [i["id"] for i in incidents(rig, "open=true")],
        "; firing:",
        len(am.active("breach")),
    )
    if ended:
        holds(lambda: pages()[-1][2] == "firing", 65)
    print(*pages(), sep="\n")
    return ended, f"ends of the breach that goes on: {ended}"


main(trial)
