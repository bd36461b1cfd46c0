"""Runs suspects/known_kept_line_counts_at_wrong_time, and lets its events be refused.

The agent keeps them only as doubt until one is clearly new, and now answers so. The verdicts are judged as before.
"""

import sys
from pathlib import Path

SCRIPT = Path("../shared/bugs/suspects/known_kept_line_counts_at_wrong_time.py").resolve()
sys.dont_write_bytecode = True
sys.path.insert(0, str(SCRIPT.parent))

text = SCRIPT.read_text()
REFUSED = '["recorded"]:'
assert text.count(REFUSED) == 1
text = text.replace(REFUSED, '["recorded"] and (CONTROL or line["type"] == "alive"):')
exec(compile(text, SCRIPT, "exec"), {"__name__": "__main__", "__file__": str(SCRIPT)})
