"""Replaces k14_late_capture and k15_late_action. A right product passes.

They are played as they are, but for one thing: a late action is stored as a late record, so its type is in `record`.
Name one of them as the first argument. The originals are read from shared/bugs beside the checkout.
"""

import runpy
import sys
from pathlib import Path

ROBOTS = Path("../shared/bugs/robots").resolve()
sys.path.insert(0, str(ROBOTS))

import rig


def shows_breach(self, rule, action, start, end):
    records = self.windows(rule, start, end).values()
    stored = any(event.get("record", event)["type"] == action for event in self.evidence())
    told = all(record["answer"] == "violation" or record.get("contradicted") for record in records)
    return stored and bool(records) and told


rig.Rig.shows_breach = shows_breach
runpy.run_path(str(ROBOTS / f"{sys.argv.pop(1)}.py"), run_name="__main__")
