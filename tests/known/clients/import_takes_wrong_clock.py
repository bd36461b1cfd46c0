#!/usr/bin/env python3
"""`agent import` does not convert a robot's own times, so it misdates pictures, doubles others, and lifts the doubt.

1. A robot's clock is 20 s slow, which the agent knows and corrects. The robot hovers over a site.
2. Its camera's program records one picture, and keeps a table of its pictures by the same clock. It takes a second picture, and
   crashes before it has recorded that. The agent records doubt.
3. The agent is stopped, the table is imported for the whole flight, and the agent is started again.

Expected ("adds only what the log lacks"): the log has two pictures, and the window of the second is not Clear.
A refusal that leaves the doubt would be right too.
Control: the robot's clock is right.
"""

from rig import *

PHOTOS = "{name: photos, type: collection, places: sites.geojson, kinds: [imagery], within: 2s}"
SLOW = 0 if CONTROL else 20
ROBOT = """
robot = Source("main", concerns=["position", "collect"], **PLACES)
table, orders = sys.argv[1:]
while True:
    robot.record("position", **HERE)
    time.sleep(0.3)
    if os.path.exists(orders):
        order, t = open(orders).read(), now()
        os.remove(orders)
        with open(table, "a") as rows:
            rows.write(f"{t},{HERE['lat']},{HERE['lon']}\\n")
        if order == "crash":
            os._exit(1)
        robot.record("collect", t=t, kind="imagery", **HERE)
"""


def trial(rig):
    rig.up([PHOTOS], [row()])
    env, table, orders = rig.faked(-SLOW), rig.folder / "pictures.csv", rig.folder / "order"
    table.write_text("time,lat,lon\n")

    def take_picture(order):
        orders.with_suffix(".new").write_text(order)
        orders.with_suffix(".new").replace(orders)
        time.sleep(1)
        return int(table.read_text().splitlines()[-1].split(",")[0]) + SLOW * 1000

    agent = rig.agent(env=env)
    rig.program(ROBOT, table, orders, env=env)
    rig.await_clear("photos")
    until(rig.starts + 24_000)
    first = take_picture("record")
    time.sleep(8)
    second = take_picture("crash")
    time.sleep(3)
    rig.program(ROBOT, table, orders, env=env)
    time.sleep(6)
    landed = now()
    rig.await_clear("photos")
    if [abs(picture["t"] - first) < 250 for picture in rig.actions("collect")] != [True]:
        raise SetupError("the first picture is not stored at its true time")
    before = rig.answers("photos", second + 300, second + 1700)

    agent.stop()
    done = rig.run(
        "agent",
        "import",
        "d-1",
        table,
        "--cluster",
        rig.cluster,
        "--from",
        rfc(rig.starts - 60_000),
        "--until",
        rfc(landed),
        check=False,
        env=env,
    )
    print(done.returncode, done.stderr)
    rig.agent(env=env)
    rig.await_clear("photos")
    time.sleep(3)
    rig.show()
    stored = sorted(round((picture["t"] - first) / 1000) for picture in rig.actions("collect"))
    after = rig.answers("photos", second + 300, second + 1700)
    return (
        "clear" in after or len(stored) > 2,
        f"pictures at 0 and {round((second - first) / 1000)} s are stored at {stored}; the second one's window went from {brief(before)} to {brief(after)}",
    )


main(trial)
