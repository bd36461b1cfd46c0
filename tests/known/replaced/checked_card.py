"""Replaces the scripts that import a card whose clock nothing confirms. A right product passes.

Name one as the first argument, such as clients/import_undoes_off. It is played as it is, but its
user says that the card's times are true, which they are.
"""

import runpy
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
runpy.run_path(str(SCRIPT), run_name="__main__")
