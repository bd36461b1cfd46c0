#!/usr/bin/env python3
"""All of a region's nodes die. The pager gets no alert, and heartbeats go on, saying that the monitor is judging and no shard is away.

Steps: two regions that share no place. One webhook and one Alertmanager route are added as the manual shows, and so for all regions.
North's three nodes are killed. `status` says that north is unavailable. The receivers are watched for 50 s.

Expected (docs/shift/alerts.md: "Every route also gets a `node` alert ... and a critical `shard` alert", "Heartbeats name any shard
that is unavailable. They stop while nothing is decided, so have your pager alert on their absence"): each receiver can tell. It gets an
alert, or a heartbeat that names a shard, or some heartbeat that it could tell from the others by its fields or labels stops.
--control kills two of the three nodes.
"""

from rig import *


def trial(rig):
    rig.row("n-1", "north", at(0))
    rig.row("s-1", "south", at(50000))
    rig.rule(
        "radio",
        "budget",
        {"yard": ("north", square(0)), "quay": ("south", square(50000))},
        under=1000,
        within="4s",
    )
    rig.up()
    rig.fleet()
    got = []
    rig.refuse = lambda route, body: got.extend(
        (now(), route.split("/")[0], one) for one in (body if isinstance(body, list) else [body])
    )
    address = rig.pager()
    rig.give("south", "alerts-add", name="hook", url=address + "/hook", heartbeat="2s")
    rig.give(
        "south", "alerts-add", name="am", url=address + "/am", heartbeat="2s", format="alertmanager"
    )
    rig.await_calm("south")
    time.sleep(6)
    killed = now()
    rig.kill(*rig.nodes["north"][: 2 if CONTROL else 3])
    rig.say("north's nodes are killed")

    def is_beat(one):
        return (
            one.get("kind") == "heartbeat"
            or one.get("labels", {}).get("alertname") == "jigsaw_heartbeat"
        )

    def marks(one):
        """What a receiver can group heartbeats by. The link is that of whichever node sends."""
        return json.dumps(
            one.get("labels")
            or {k: v for k, v in one.items() if k not in ("id", "link", "summary")},
            sort_keys=True,
        )

    def can_tell(route):
        mine = [(t, one) for t, to, one in got if to == route]
        before = {marks(one) for t, one in mine if t < killed and is_beat(one)}
        lately = {marks(one) for t, one in mine if t > now() - 8000 and is_beat(one)}
        told = [
            one
            for t, one in mine
            if t > killed
            and (
                not is_beat(one)
                or "unavailable" in json.dumps(one).replace('"unavailable_shards": []', "")
            )
        ]
        return bool(told or before - lately)

    time.sleep(10)
    poll(lambda: can_tell("hook") and can_tell("am"), 40)
    rig.command("status")
    deaf = [route for route in ("hook", "am") if not can_tell(route)]
    beats = [one for t, to, one in got if to == "hook" and t > killed + 5000]
    if beats:
        rig.say("the webhook's last message:", json.dumps(beats[-1]))
    return (
        deaf,
        f"{(now() - killed) // 1000} s after the kill, the receivers that could not tell are {deaf}; the webhook got {len(beats)} messages",
    )


main(trial)
