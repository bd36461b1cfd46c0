"""Events that are acknowledged past the end that the agent knows drop out of its digest, and it never seals again.

The mission's end is removed while the robot is switched off. After the old end the robot hands three numbered
lines to `agent run`, which delivers them and exits 0 before it has asked for the change. Then it runs for good.
Control: the robot's folder has the new mission.
"""

from rig import *


def trial(rig):
    rig.up([SITES], lead=0)
    ends = now() // WINDOW * WINDOW + 56_000
    mission = rig.folder / "mission.yaml"
    mission.write_text(mission.read_text() + f"ends: {rfc(ends)}\n")
    rig.run("mission", "apply", mission, "--cluster", rig.cluster, "--reason", "the day's end")
    robot = rig.folder / "robot"
    shutil.copytree(rig.cluster, robot, ignore=shutil.ignore_patterns("nodes", "*.token", "ca.key"))
    mission.write_text(mission.read_text().replace(f"ends: {rfc(ends)}\n", ""))
    print(
        rig.run(
            "mission", "apply", mission, "--cluster", rig.cluster, "--reason", "more work"
        ).stdout
    )
    if CONTROL:
        shutil.copy(rig.cluster / "latest-mission.bin", robot)
    feed = Feed("main")
    until(ends + 3000)
    for _ in range(3):  # It is a race: an agent asks for changes after a random 0 to 3 s.
        agent = rig.agent(cluster=robot)
        first = max(now() - 400, feed.sent[-1]["t"] if feed.sent else 0)
        for step in range(3):
            feed.number += 1
            feed.sent.append(
                dict(
                    type="position",
                    feed="main",
                    feed_seq=feed.number,
                    t=first + 2 * step,
                    note="x" * 600,
                    **at(),
                )
            )
            agent.write(**feed.sent[-1])
        agent.writer.close()
        print("a short run exited", agent.process.wait(60))
    agent = rig.agent(cluster=robot)
    Every(0.5, lambda: feed.event(agent, type="position", **at()))
    time.sleep(45)
    last = list(rig.windows("jigsaw", now() - 12_000, now() - 6000).values())[-1]
    broken = [r for r in rig.ask("verdicts", "--rule", "limits") if r["answer"] == "violation"]
    print(
        last,
        broken,
        rig.run("status", "--cluster", rig.cluster).stdout,
        (rig.folder / "agent.log").read_text(),
    )
    return last["answer"] != "clear" or broken, (
        f"40 s into its long run the site is {last['answer']}, missing "
        f"{last['missing']}; `limits` has {len(broken)} Violations"
    )


main(trial)
