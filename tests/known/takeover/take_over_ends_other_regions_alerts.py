#!/usr/bin/env python3
"""After one region's take-over, its senders close the alerts of other regions' breaches, which still go on.

1. Two regions, with a webhook and an Alertmanager route, each added once and so for all regions.
2. A robot of south breaks south's budget, and never stops. Both receivers get the critical alert.
3. North burns. `cluster take-over north`, `cluster resume --region north`.
4. For 50 s the webhook's receiver does as alert-messages.md says: at a `reset` it closes every alert from before
   `restored` that is not in `still_firing`. (It keeps other regions' alerts if the `reset` names a region.)

Expected (a breach fires until evidence closes it): south's alert stays open at both.
`--control` leaves out step 3.
"""

import threading
import time

from rig import CONTROL, ms, now_ms, play, say, until


def open_at_webhook(pager):
    came = {}
    for at_s, message in list(pager.got):
        if message["kind"] == "reset":
            scope = message.get("regions") or (
                [message["region"]] if message.get("region") else ["south"]
            )
            if "south" in scope:
                kept = message["still_firing"]
                came = {
                    i: s
                    for i, s in came.items()
                    if i in kept or s * 1000 >= ms(message["restored"])
                }
        elif message["kind"] == "breach" and message["place"] == "south-zone":
            if message["state"] == "firing":
                came[message["id"]] = at_s
            else:
                came.pop(message["id"], None)
    return came


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    pager, manager = t.pager(), t.alertmanager()
    t.order("alerts", "add", "pager", pager.url)
    t.order("alerts", "add", "am", manager.url, "--format", "alertmanager", "--hold", "5s")
    t.await_answer("n4", "south-zone", "clear", now_ms())

    def emit():
        while t.robots["south-1"].process.poll() is None:
            t.robots["south-1"].send(type="emit", amount=60)
            time.sleep(0.5)

    def open_at_manager():
        return [a for a in manager.firing() if a["labels"].get("place") == "south-zone"]

    began = now_ms()
    threading.Thread(target=emit, daemon=True).start()
    until(lambda: open_at_webhook(pager) and open_at_manager(), 30, "the alerts")
    time.sleep(5)
    if not CONTROL:
        t.await_mirror("n1")
        t.burn("n1", "n2", "n3")
        t.take_over("north")
        t.resume("north")

    closed, end = {}, time.time() + 50
    while time.time() < end and len(closed) < 2:
        for name, is_open in (
            ("webhook", open_at_webhook(pager)),
            ("Alertmanager", open_at_manager()),
        ):
            if not is_open and name not in closed:
                closed[name] = now_ms()
                say(f"closed at the {name}")
        time.sleep(0.3)
    time.sleep(4)
    answers = {
        r["answer"]
        for (_, at), r in t.windows("n4", "place=south-zone").items()
        if began + 4000 < at < now_ms() - 5000
    }
    if answers != {"violation"}:
        raise RuntimeError(f"the breach did not last: {answers}")
    if not closed:
        return False, "south's alert stayed open at both receivers"
    resets = [m["still_firing"] for _, m in pager.got if m["kind"] == "reset"]
    ends = [
        a["annotations"]["summary"]
        for a in manager.posts
        if a["labels"].get("place") == "south-zone" and ms(a["endsAt"]) < now_ms()
    ]
    return (
        True,
        f"south's breach goes on, and its alert was closed at {list(closed)}: still_firing {resets}; ended with {ends[:1]}",
    )


play(steps)
