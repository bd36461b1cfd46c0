#!/usr/bin/env python3
"""A reader who resumes from before a restore silently misses the records of a shard that has been added again.

1. Three nodes and three spares. Start `watch`, and take a backup.
2. `cluster rebalance` adds a second shard, which takes some zones and decides them for 40 s.
3. All machines are lost. Restore onto new ones, and run `cluster resume`.
4. Later the nodes are stopped and started, and `cluster rebalance` is given again.
5. A robot breaks the budget of every zone.

Expected: the `watch` that ran throughout, and one that starts from its last cursor before the loss, print each
Violation that `verdicts` has. Control: step 2 leaves out the rebalancing. It needs up to five minutes.
"""

from rig import *

ALL = NODES + ("n4", "n5", "n6")


def printed(file):
    return [
        json.loads(line)
        for line in file.read_text().splitlines(keepends=True)
        if line.endswith("\n")
    ]


def script(t):
    zones = [square(f"zone-{i}", lon=LON + (i - 1.5) * 0.001, half=0.004) for i in range(4)]
    write_mission(t.m, [{"agent": "d-1"}], places={"zones": zones})
    t.create()
    for node in ALL[3:]:
        t.order("cluster", "add", node, "--host", "127.0.0.1", "--base-port", t.port(node))
    t.up()
    robot = Robot(t, "d-1").ready()
    files = {"running": t.dir / "running.jsonl", "resumed": t.dir / "resumed.jsonl"}
    watch = lambda name, *how: t.spawn(
        "watch",
        *how,
        "--json",
        "--cluster",
        t.c,
        stdout=files[name].open("w"),
        stderr=(t.dir / f"{name}.log").open("w"),
    )
    readers = [watch("running", "--from-start")]
    t.back_up()
    if not CONTROL:
        t.order("cluster", "rebalance")
    time.sleep(40)
    t.kill(*ALL)
    cursor = printed(files["running"])[-1]["cursor"]
    for node in ALL:
        shutil.rmtree(t.home(node) / "witness", ignore_errors=True)
    t.wipe(*ALL)
    t.restore()
    t.order("cluster", "resume")
    time.sleep(3)
    t.run("cluster", "down", t.c)
    t.up()
    say(" ".join(t.order("cluster", "rebalance").stderr.split())[-300:])
    if len(t.lines("status")[0]["shards"]) != 2:
        raise SetUp("no shard was added")
    time.sleep(8)
    robot.send(type="emit", amount=5000)
    broken = lambda records: {
        r["place"] for r in records if r["answer"] == "violation" and r["rule"] == "radio"
    }
    until(lambda: len(broken(t.lines("verdicts"))) == len(zones), 30, "the Violations")
    readers.append(watch("resumed", "--cursor", cursor))
    missed = lambda: {
        name: sorted({zone["id"] for zone in zones} - broken(printed(file)))
        for name, file in files.items()
    }
    until(lambda: not any(missed().values()), 30)
    if any(reader.poll() is not None for reader in readers):
        raise SetUp("a watch has ended")
    say("the resumed watch says:", (t.dir / "resumed.log").read_text().splitlines())
    return any(
        missed().values()
    ), f"verdicts has Violations in 4 zones; those that each watch never printed: {missed()}"


main(script)
