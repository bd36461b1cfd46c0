"""A flight with a doubt about its pictures, and the import of its camera's table."""

import time

from rig import CONTROL, INSIDE, Robot, last_line, need, now, rfc, wait_for

ROSTER = (
    "agent,squad,region,lat,lon,max_speed,kinds,sensor_range,max_emit,max_height\n"
    "{},survey,north,53.99,-1.54,20,imagery,50,0,150\n"
)
RULE = "type: collection, kinds: [imagery], within: 2s"


def doubted_flight(rig, keys="", name="d-1", others="", **fields):
    """The times of a picture that the log has, and of one that a `blind` hides."""
    rig.up(
        rig.mission(
            now() // 2000 * 2000,
            RULE + (keys and ", " + keys),
            roster=ROSTER.format(name) + others,
            more="window: 2s\n",
        )
    )
    robot = Robot(rig, name)
    robot.hover(now() + 4000, **fields)
    known = now()
    need(
        robot.send({"type": "collect", "t": known, "kind": "imagery", **INSIDE, **fields})[
            "recorded"
        ],
        "the picture was refused",
    )
    robot.hover(now() + 8000, **fields)
    begins = now()
    robot.send(
        {
            "type": "blind",
            "t": begins,
            "until": begins + 4000,
            "concerns": ["collect:imagery"],
            **INSIDE,
            **fields,
        }
    )
    robot.hover(begins + 10_000, **fields)
    robot.stop()
    need(rig.answer_at(begins + 2000) == "unknown", "the time in doubt is not Unknown")
    return known, begins + 2000


def import_card(rig, table, known, hidden, name="d-1", **fields):
    """The answer in the hidden picture's window afterwards, and the import's last words."""
    done = rig.run(
        "agent",
        "import",
        name,
        rig.write("card.csv", table),
        "--cluster",
        rig.cluster,
        "--from",
        rfc(known - 2000),
        "--until",
        rfc(hidden + 5000),
    )
    need(
        done.returncode == 0 or (done.returncode == 2 and not CONTROL),
        f"`agent import` exited with {done.returncode}: {last_line(done.stderr)}",
    )
    robot = Robot(rig, name)
    robot.hover(now() + 6000, **fields)
    robot.stop()
    wait_for(lambda: done.returncode or rig.answer_at(hidden) != "unknown", 15)
    time.sleep(1)
    return rig.answer_at(hidden), last_line(done.stderr)
