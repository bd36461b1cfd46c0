"""Runs suspects/known_one_key_fills_the_disks on disks that state their room truthfully.

Each has 50 MB above its reserve, as that script's story says. Its own disks claim all the
machine's room until the moment at which they are full.
"""

import runpy
import sys
from pathlib import Path

BUGS = Path("../shared/bugs").resolve()
sys.dont_write_bytecode = True
sys.path[:0] = [str(BUGS / "nodes"), str(BUGS / "suspects")]

import rig

ROOM = (
    "else if (!result) disk->f_bavail = disk->f_bfree = ((256L << 20) + 50000000) / disk->f_frsize;"
)
assert "return result;" in rig.FULL_DISK
rig.FULL_DISK = rig.FULL_DISK.replace("return result;", ROOM + " return result;")
runpy.run_path(str(BUGS / "suspects/known_one_key_fills_the_disks.py"), run_name="__main__")
