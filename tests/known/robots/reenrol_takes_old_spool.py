"""After `agent reenrol`, `agent run` takes the old log's spool for the new log's, and never seals.

The same command is run before and after, with the default spool. Control: the spool is deleted in between.
"""

from rig import *


def trial(rig):
    rig.up([SITES])
    agent = rig.agent()
    beat = Every(0.5, lambda: agent.say(type="position", **at()))
    rig.await_clear("jigsaw")
    beat.stop()
    agent.stop()
    done = rig.run(
        "agent",
        "reenrol",
        "d-1",
        "--at",
        f"{LAT},{LON}",
        "--cluster",
        rig.cluster,
        "--reason",
        "two accounts",
    )
    print(done.stdout, done.stderr)
    if CONTROL:
        shutil.rmtree(rig.cluster / "robots" / "d-1")
    time.sleep(6)
    agent = rig.agent()
    try:
        reply = agent.say(type="position", **at())
    except (SetupError, OSError):
        return False, "the old spool was refused: " + (
            rig.folder / "agent.log"
        ).read_text().splitlines()[-1]
    Every(0.5, lambda: agent.say(type="position", **at()))
    time.sleep(50)
    last = list(rig.windows("jigsaw", now() - 12_000, now() - 6000).values())[-1]
    print(
        (rig.folder / "agent.log").read_text(), rig.run("status", "--cluster", rig.cluster).stdout
    )
    return last["answer"] != "clear", (
        f"the new log's first reply was {reply}; 45 s later the site is {last['answer']}, "
        f"missing {last['missing']}; `limits` is {brief(rig.answers('limits', now() - 50_000))}"
    )


main(trial)
