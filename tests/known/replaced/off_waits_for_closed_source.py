"""Replaces clients/off_waits_for_closed_source, which expects a Violation from a promised stay.

The story is the same, and so is what it asks of the `off` and of the site. Each window of the cell
must be Unknown with the cause `parked`. The robot then signs that it has stayed, and each of them
must become the Violation that the old script expected.
"""

import sys
from pathlib import Path

SCRIPT = Path("../shared/bugs/clients/off_waits_for_closed_source.py").resolve()
sys.dont_write_bytecode = True
sys.path.insert(0, str(SCRIPT.parent))

WAKING = """
    promised = list(rig.windows("ban", parked + 4000, parked + 38_000).values())
    if not promised or not all(is_parked(record) for record in promised):
        return True, f"the promised stay is not Unknown with the cause `parked`: {promised}"
    rig.agent()
    nav, camera = rig.source("nav", ["position"]), rig.source("camera", ["collect"], records_first=True)
    Every(0.5, lambda: (nav.record("position", **at(115)), camera.alive()))
    rig.await_clear("photos")
    cell = rig.answers("ban", parked + 4000, parked + 38_000)
"""


def is_parked(record):
    causes = {missing["cause"] for missing in record.get("missing", [])}
    return record["answer"] == "unknown" and causes == {"parked"}


text = SCRIPT.read_text()
JUDGEMENT = "\n    return (not stored"
assert text.count(JUDGEMENT) == 1
text = text.replace(JUDGEMENT, WAKING + JUDGEMENT)
exec(
    compile(text, SCRIPT, "exec"),
    {"__name__": "__main__", "__file__": str(SCRIPT), "is_parked": is_parked},
)
