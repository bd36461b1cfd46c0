"""Runs suspects/resent_lines_count_twice with a client that gives a `numbers_id`.

Its numbers begin before the mission does. The log and the verdicts are judged as before.
"""

import sys
from pathlib import Path

SCRIPT = Path("../shared/bugs/suspects/resent_lines_count_twice.py").resolve()
sys.dont_write_bytecode = True
sys.path.insert(0, str(SCRIPT.parent))

text = SCRIPT.read_text()
GREETING = '{"type": "alive", '
assert text.count(GREETING) == 1
text = text.replace(GREETING, GREETING + '"numbers_id": f"{rig.starts - 1000}-a", ')
exec(compile(text, SCRIPT, "exec"), {"__name__": "__main__", "__file__": str(SCRIPT)})
