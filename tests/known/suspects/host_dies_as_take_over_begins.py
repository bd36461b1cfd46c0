#!/usr/bin/env python3
"""One of the partner's machines dies just as `take-over` is given. The order is taken, no stand-in ever starts, and it cannot be given again.

Steps: north burns. The take-over is ordered, and one of south's three nodes dies for good at that moment. The operator then tries
`take-over` again, `cluster revoke --accept-loss` for the dead node, and `cluster resume`.

Expected: north decides again on the two machines that are left, as it does if the node dies a little earlier.
--control kills that node 20 s before the order.
"""

from borrow import borrow

borrow("takeover")
from rig import *

SOUTH = "n4", "n5", "n6"


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_mirror("n1")
    t.burn("n1", "n2", "n3")
    leads = lambda node: any(
        line.startswith("jigsaw_raft_leading")
        and "control" in line
        and line.endswith((" 1", " 1.0"))
        for line in t.http(node, "metrics")[1].splitlines()
    )
    leader = until(lambda: next(filter(leads, SOUTH), None), 20, "south's control leader")
    dead = next(node for node in reversed(SOUTH) if node != leader)
    order = lambda **more: t.http(
        leader,
        "admin/take-over",
        t.token("admin"),
        {"who": "ada", "reason": "fire", "lost": "north", **more},
        30,
    )
    until(lambda: order(dry_run=True)[0] == 200, 60, "the take-over to be allowed")
    if CONTROL:
        t.kill(dead)
        time.sleep(20)
        say(t.take_over("north", "--accept-loss", ok=False, timeout=60))
    else:
        pid, answer = t.pid(dead), []
        giver = threading.Thread(target=lambda: answer.append(order()))
        log = max(
            (t.home(leader) / "data").glob("*control*/*"), key=lambda file: file.stat().st_mtime_ns
        )
        written = log.stat().st_mtime_ns
        giver.start()
        while giver.is_alive() and log.stat().st_mtime_ns == written:
            time.sleep(0.0002)
        os.kill(pid, signal.SIGKILL)
        giver.join()
        say(log.name, answer)
        if answer[0][0] != 200:
            raise SetUp(f"the order was not taken: {answer}")
    said = {}

    def serves():
        said["resume"] = t.resume("north", ok=False, timeout=20)
        return t.await_answer(
            leader,
            "north-zone",
            "clear",
            now_ms(),
            seconds=2 if said["resume"].returncode == 4 else 20,
            must=False,
        )

    for words in (), ("take-over", "north", "--accept-loss"), ("revoke", dead, "--accept-loss"):
        if words:
            said[words[0]] = t.order("cluster", *words, ok=False, timeout=45)
        if until(serves, 20):
            return False, "north decides again"
    say(said)
    return True, "north decides nothing; " + "; ".join(
        f"{word} exits {done.returncode}: {done.stderr.strip()[-70:]}"
        for word, done in said.items()
    )


play(steps)
