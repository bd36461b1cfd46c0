"""Lets a script use the rig of a folder beside this one."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
# Compiling is most of a small cluster's cost.
os.environ.setdefault("JIGSAW_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1")


def borrow(folder):
    sys.path.insert(0, str(Path(__file__).resolve().parents[1] / folder))
