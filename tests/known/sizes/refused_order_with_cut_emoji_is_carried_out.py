#!/usr/bin/env python3
"""An order whose reason ends in half an emoji is carried out, and answered as refused.

1. A script cuts a long note to the API's 500 characters, as JavaScript's `slice` or Java's `substring` does. The cut falls inside an emoji.
2. It sends `agent-retire` with that reason. JSON allows the half, as an escape.
3. It reads the audit log.

Expected: 200 and one entry, or a refusal and none. With --control the cut falls after the emoji.
"""

from bulk import *


def trial(rig):
    rig.row("g-1", at(500), range=100)
    rig.row("g-2", at(500), range=100)
    rig.rule("keep-out", "occupancy", {"yard": square(0)}, at_most=0)
    rig.up()
    reason = "Sent for repair. " * 29 + ("Done \ud83d\udd27" if CONTROL else "Done. \ud83d")
    status, said = rig.http(
        "admin/agent-retire", {"who": "dispatch", "reason": reason, "agent": "g-1"}
    )
    entries = [e["changes"] for e in rig.stream("audit") if e["action"] == "agent-retire"]
    return len(entries) != (
        status == 200
    ), f"the order got {status} {said.strip()[:170]}, and the audit log has {entries}"


main(trial)
