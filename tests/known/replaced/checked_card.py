"""Replaces the scripts that import a card whose clock nothing confirms. A right product passes.

Name one as the first argument, such as clients/import_undoes_off. It is played as it is, but its
user says that the card's times are true, which they are. A camera under a budget that looks back an
hour also vouches for the time before its first start.
"""

import subprocess
import sys
from pathlib import Path

SCRIPT = Path(f"../shared/bugs/{sys.argv.pop(1)}.py").resolve()
sys.path.insert(0, str(SCRIPT.parent))


class Checked(subprocess.Popen):
    def __init__(self, command, *more, **options):
        if isinstance(command, list) and "agent" in command and "import" in command:
            command = [*command, "--true-times"]
        super().__init__(command, *more, **options)


subprocess.Popen = Checked
text = SCRIPT.read_text()
if SCRIPT.stem == "card_of_numbered_robots_counts_all_rows":
    FIRST_CLEAR = '    rig.await_clear("photos")\n'
    assert text.count(FIRST_CLEAR) == 1
    VOUCHING = "    for robot in robots.values():\n        robot.recover([])\n"
    text = text.replace(FIRST_CLEAR, VOUCHING + FIRST_CLEAR)
exec(compile(text, SCRIPT, "exec"), {"__name__": "__main__", "__file__": str(SCRIPT)})
