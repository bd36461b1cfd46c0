#!/usr/bin/env python3
"""One order whose `id` ends in half an emoji is committed again and again for 30 s.

1. A robot enters a forbidden cell.
2. A script acknowledges the incident, once. Its `id` is a ticket's title, cut to length inside an emoji.
3. It waits up to 60 s for the answer, and reads the audit log.

Expected: 200 and one entry, or a refusal and none. With --control the cut falls after the emoji.
"""

from bulk import *


def trial(rig):
    probe = Probe(rig)
    rig.up()
    probe.start().wait()
    incident = wait(
        lambda: json.loads(rig.http("incidents?kind=breach")[1])["incidents"], "an incident"
    )[0]["id"]
    ticket = "ticket 17 \ud83d" + "\udea8" * CONTROL
    status, said, took = post(rig, "acknowledge", {"id": ticket, "incident": incident})
    entries = sum(e["action"] == "acknowledge" for e in rig.stream("audit"))
    return (
        entries != (status == 200),
        f"after {took:.0f} s the order got {status} {said[:120]}; its entries in the audit log: {entries}",
    )


main(trial)
