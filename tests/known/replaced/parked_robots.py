"""Replaces the scripts that expect a Violation from the promise of an `off`. A right product passes.

Name one as the first argument, such as rules/retired_agent_still_counts. It is played as it is, but
a window that only the promise breaks must be Unknown with the cause `parked`.
"""

import json
import sys
from pathlib import Path

import protocol_5  # noqa: F401

NAME = sys.argv.pop(1)
SCRIPT = Path(f"../shared/bugs/{NAME}.py").resolve()
sys.dont_write_bytecode = True
sys.path.insert(0, str(SCRIPT.parent))

CHANGES = {
    "borders/strays_breach_resolves_after_ten_minutes": {
        'rig.verdict("south", "no-fly", "cell", now() - 6000)["answer"] != "violation"': (
            'not is_parked(rig.verdict("south", "no-fly", "cell", now() - 6000))'
        ),
        "still a Violation": "still parked",
    },
    "clients/off_waits_for_closed_source": {
        'set(cell) != {"violation"}': (
            'not is_counted(rig.windows("ban", parked + 4000, parked + 38_000).values())'
        ),
    },
    "outside/unfenced_retirement": {
        'text = rig.must("verdicts", "--json", "--rule", "rule", "--cluster", cluster)': (
            "text = with_parked_as_violation("
            'rig.must("verdicts", "--json", "--rule", "rule", "--cluster", cluster))'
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


def with_parked_as_violation(lines):
    """After its retirement a robot may no more hold a window Unknown than break it."""
    records = map(json.loads, lines.splitlines())
    return "\n".join(
        json.dumps(record | {"answer": "violation"} if is_parked(record) else record)
        for record in records
    )


text = SCRIPT.read_text()
for old, new in CHANGES[NAME].items():
    assert text.count(old) == 1
    text = text.replace(old, new)
names = {helper.__name__: helper for helper in (is_parked, is_counted, with_parked_as_violation)}
exec(compile(text, SCRIPT, "exec"), {"__name__": "__main__", "__file__": str(SCRIPT), **names})
