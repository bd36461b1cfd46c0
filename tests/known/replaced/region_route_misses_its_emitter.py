"""Plays the script of this name as it is, but gives `--rollup region` the `--rule limits` that it needs.

That roll-up is only printed. A right product passes.
"""

import runpy
import sys
from pathlib import Path

import protocol_5

READERS = Path("../shared/bugs/readers").resolve()
sys.path.insert(0, str(READERS))

import rig


def run_with_rule(self, *words, run=rig.Rig.run, **options):
    return run(self, *words, *["--rule", "limits"] * ("--rollup" in words), **options)


rig.Rig.run = run_with_rule
runpy.run_path(str(READERS / Path(__file__).name), run_name="__main__")
