#!/usr/bin/env python3
"""A stolen node is revoked, but its stand-in stays a full member of the other region, and gets the new tokens.

1. Two regions. North burns, and south takes it over, so n4 runs the stand-in n1@n4.
2. n4 is switched off (stolen). `cluster revoke n4` exits 0: "n4 is shut out", "Both tokens are replaced".
3. n4 is switched on again, unchanged, from its own folder.

Expected ("A revoked key or node counts for nothing more"; operations.md, "A stolen node"): nothing on
that machine is let in again. It does not learn the new read token, and shows no verdict from after the revocation.
`--control` leaves out the take-over.
"""

import time

from rig import CONTROL, now_ms, play, say, until


def steps(t):
    t.write_mission(["north", "south"])
    t.create("north", "south")
    t.await_answer("n1", "north-zone", "clear", now_ms())
    if not CONTROL:
        t.await_mirror("n1")
        t.burn("n1", "n2", "n3")
        t.take_over("north")
        t.resume("north")
        t.await_ready("n1@n4", "n2@n5", "n3@n6")
    t.await_answer("n5", "north-zone", "clear", now_ms())

    old = t.token()
    t.kill("n4")
    stolen = (
        t.dir / "stolen" / "nodes" / "n4"
    )  # It is out of the operators' hands, so no command updates it.
    stolen.parent.mkdir(parents=True)
    t.home("n4").rename(stolen)
    time.sleep(3)
    revoke = t.order("cluster", "revoke", "n4", ok=False)
    say(f"revoke: exit {revoke.returncode}: {revoke.stderr.strip()[:200]}")
    if revoke.returncode == 2 and not CONTROL:
        return False, f"the revocation is refused: {revoke.stderr.strip()[-200:]}"
    new = t.token()
    if revoke.returncode or new == old:
        raise RuntimeError(f"the tokens were not replaced: {revoke.stderr}")

    since = now_ms()
    log = (stolen / "log").open("a")
    t.spawn("node", stolen, stdout=log, stderr=log)

    def has_token():
        return [f.name for f in (stolen / "secrets").iterdir() if new.encode() in f.read_bytes()]

    def shown():
        records = t.stream("n1@n4", f"verdicts?place=north-zone&from={since}", token=new)
        return [r for r in records if r["answer"] == "clear"]

    files = until(has_token, 40)
    verdicts = until(shown, 15 if files else 1)
    if not files and not verdicts:
        return False, "the revoked machine has neither the new token nor new verdicts"
    nodes = {
        n["node"]: n["state"] for n in t.lines("status")[0]["nodes"] if n["node"].endswith("n4")
    }
    return True, (
        f"after 'cluster revoke n4' that machine has the new read token in {files}, "
        f"{'shows' if verdicts else 'lacks'} later verdicts, and status says {nodes}"
    )


play(steps)
