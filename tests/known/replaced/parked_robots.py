"""Replaces the scripts that expect a Violation from the promise of an `off`. A right product passes.

Name one as the first argument, such as rules/retired_agent_still_counts. It is played as it is, but
a window that only the promise breaks must be Unknown with the cause `parked`.
"""

import sys
from pathlib import Path

import protocol_5  # noqa: F401

NAME = sys.argv.pop(1)
SCRIPT = Path(f"../shared/bugs/{NAME}.py").resolve()
sys.dont_write_bytecode = True
sys.path.insert(0, str(SCRIPT.parent))

CHANGES = {
    "clients/off_waits_for_closed_source": {
        'set(cell) != {"violation"}': (
            'not is_counted(rig.windows("ban", parked + 4000, parked + 38_000).values())'
        ),
    },
    "rules/retired_agent_still_counts": {
        'rig.settled("crowding", "cell-0", now())': (
            'wait(lambda: is_parked(rig.verdict("crowding", "cell-0", now() - rig.window)), "it", 20)'
        ),
        'v["answer"] == "violation"': 'v["answer"] != "clear"',
    },
}


def is_parked(record):
    return [gap["cause"] for gap in record.get("missing", ())] == ["parked"]


def is_counted(records):
    """The marker that seals the `off` proves the stay in its own window, and nothing proves more."""
    first, *later = records
    return (first["answer"] == "violation" or is_parked(first)) and all(map(is_parked, later))


text = SCRIPT.read_text()
for old, new in CHANGES[NAME].items():
    assert text.count(old) == 1
    text = text.replace(old, new)
names = {"is_parked": is_parked, "is_counted": is_counted}
exec(compile(text, SCRIPT, "exec"), {"__name__": "__main__", "__file__": str(SCRIPT), **names})
