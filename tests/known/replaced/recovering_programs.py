"""Replaces the scripts whose programs recover by `crashed_after_ms`. A right product passes.

Name one as the first argument, such as clients/recovery_skips_overtaken_action. It is played and
judged as it is, but its program reads `crashed` and gives its whole log to `recover`. One whose log
is not whole records what it has, and calls `recovered` as before.
"""

import re
import sys
from pathlib import Path

NAME = sys.argv.pop(1)
SCRIPT = Path(f"../shared/bugs/{NAME}.py").resolve()
sys.dont_write_bytecode = True
sys.path.insert(0, str(SCRIPT.parent))

PICTURES = 'recover([dict(type="collect", t=int(t), kind="imagery", **HERE) for t in {}])'
STEPS = {
    "clients/recovery_skips_overtaken_action": "robot." + PICTURES.format("open(own)"),
    "clients/recovery_misdates_after_clock_set": "robot." + PICTURES.format("open(own)"),
    "clients/recovered_leaves_picture_budget": "camera.recover([])",
    "clients/crash_doubt_ends_early": (
        'camera.record("collect", t=int(sys.argv[1]), kind="imagery", **HERE); '
        "camera.recovered(int(sys.argv[1]) - 2000, int(sys.argv[2]))"
    ),
    "suspects/imported_picture_counts_twice": (
        # Its budget looks back an hour, so the camera must also vouch for its first start.
        "camera." + PICTURES.format("sys.argv[1:]") + "\nelse:\n    camera.recover([])"
    ),
}
OLD_STEPS = r"\.crashed_after_ms:\n(    \w+\.flush\(\d+\)\n).*?\.recovered\([^\n]*"

text, count = re.subn(
    OLD_STEPS, rf".crashed:\n\1    {STEPS[NAME]}", SCRIPT.read_text(), count=1, flags=re.S
)
assert count == 1
# As in checked_card.py, nothing else confirms the card's clock.
text = text.replace('card, "--cluster"', 'card, "--true-times", "--cluster"')
exec(compile(text, SCRIPT, "exec"), {"__name__": "__main__", "__file__": str(SCRIPT)})
