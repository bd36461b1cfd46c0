#!/usr/bin/env python3
"""After a restore, a breach that comes back is paged under an id that was used before, so it reads as a repeat.

1. After the backup, a site is broken twice in a row, is Clear, and is broken again. That return is paged as `ID-3`.
2. The cluster is restored and resumed. It numbers the same history anew, and its `reset` closes `ID-3`.
3. The site is broken again, and stays so.

Expected: the page has an `Idempotency-Key` that the webhook has not had, and a note on the old page does not cover it.
--control restarts the nodes in place of the restore.
"""

import time

from rig import CONTROL, WINDOW_MS, now_ms, play, say, until

NODES = "n1", "n2", "n3"


def steps(t):
    def collect():
        time.sleep((WINDOW_MS - (now_ms() - 500) % WINDOW_MS) / 1000)
        for kind in "imagery", "radio":
            t.robots["north-1"].send(type="collect", kind=kind, site="north-site")

    def told(since=0, kind="breach"):
        return [(one["id"], one["state"]) for _, one in pager.got[since:] if one["kind"] == kind]

    t.write_mission(["north"])
    mission = t.files / "mission.yaml"
    mission.write_text(mission.read_text().replace("within: 6s", "within: 2s"))
    t.create()
    pager = t.pager()
    t.order("alerts", "add", "pager", pager.url)
    t.await_answer("n1", "north-site", "clear", now_ms())
    t.order("cluster", "backup", t.dir / "monday")
    collect()
    collect()
    until(lambda: any(state == "resolved" for _, state in told()), 20, "the first end")
    collect()
    time.sleep(12)
    before = told()
    say("before:", before)
    t.kill(*NODES)
    if not CONTROL:
        t.wipe(*NODES)
        for node in NODES:
            t.run("cluster", "restore", t.dir / "monday" / node, t.home(node))
    since = len(pager.got)
    t.start(*NODES)
    t.await_ready(*NODES)
    if not CONTROL:
        until(lambda: not t.order("cluster", "resume", ok=False).returncode, 30, "the resume")
        until(lambda: told(kind="reset"), 70, "the reset")
        say(
            "still_firing:", [one["still_firing"] for _, one in pager.got if one["kind"] == "reset"]
        )
    time.sleep(6)
    say("after the outage:", told(since))
    earlier, since = set(told()), len(pager.got)
    collect()
    time.sleep(6)
    pages = [one for one in told(since) if one[1] == "firing"]
    say("the new breach:", pages)
    old = [name for name, state in before if state == "firing"][-1]
    t.order("acknowledge", old, ok=False)
    breach = next(one for one in t.lines("incidents") if one["kind"] == "breach")
    covered = "acknowledged" in breach
    is_new = any(one not in earlier for one in pages)
    return (
        covered or not is_new,
        f"a new page: {is_new}; open: {breach['open']}; a note on the old {old} covers it: {covered}",
    )


play(steps)
