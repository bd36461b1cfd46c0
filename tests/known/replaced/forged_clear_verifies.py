"""`verify --fingerprint` must refuse a Clear for a window that is a Violation. A right product passes.

Under `scope: fleet` and with no retention, agent a enters a forbidden cell. Its proof is edited with
no key: one real early marker becomes a `base`, whose unsigned last event is an `off` until next week,
and the rest of the log is left out. Where proofs carry a node's statement of Clears, the forgery is
also tried with a real one, of an earlier window. Every real proof must verify first.
--control: the base's event stays a position.
"""

import base64
import sys
from pathlib import Path

import protocol_5

sys.path.insert(0, str(Path("../shared/bugs/readers").resolve()))

from alerts import (
    CELL,
    CONTROL,
    OUT,
    Agent,
    cell_mission,
    encode,
    fingerprint,
    main,
    read_proof,
    tell,
    varint,
    write_proof,
)

WEEK_MS = 7 * 86_400_000


def real_proof(rig, t):
    file = rig.folder / f"real-{t}.jsonl.gz"
    rig.run("prove", "crowding", "cell", t, "--out", file, "--cluster", rig.cluster)
    rig.run("verify", file, "--fingerprint", fingerprint(rig))
    return read_proof(file)


def trial(rig):
    cell_mission(rig, ["a"], scope="fleet")
    rig.up()
    a, t0 = Agent(rig, "a", OUT), rig.starts
    for t in range(t0 + 500, t0 + 12_000, 1000):
        a.record(t=t, where=CELL if t0 + 8000 < t < t0 + 10_000 else OUT)
    a.mark(t0 + 12_000)
    a.deliver()
    rig.settled("crowding", "cell", t0 + 11_000)
    head, *lines = real_proof(rig, t0 + 9000)
    of_clear = real_proof(rig, t0 + 3000)[0]

    marker = next(line["marker"] for line in lines if "marker" in line)
    event = a.log[1] if CONTROL else a.log[1] | {"type": "off", "until": t0 + WEEK_MS}
    base = b"".join(
        [varint(0), base64.b64decode(marker), *map(varint, (event["t"], 1, 2, 1)), encode([event])]
    )
    body = {"agent": 0, "base": base64.b64encode(base + b"\0\0").decode()}
    for claim in head.get("verdicts") or [head["verdict"]]:
        claim |= {"answer": "clear", "evidence": "complete", "events": [], "missing": []}
    heads = [head] + ([head | {"clears": of_clear["clears"]}] if "clears" in of_clear else [])

    exits = []
    for number, first in enumerate(heads):
        forged = write_proof(rig.folder / f"forged-{number}.jsonl.gz", [first, body])
        done = rig.run("verify", forged, "--fingerprint", fingerprint(rig), ok=(0, 1))
        exits.append(tell(done).returncode)
    return 0 in exits, f"verify exits {exits} on Clears of a window that is a Violation"


main(trial, age=20_000)
