"""Fails if a count is above its ceiling, or records the counts as the new ceilings."""

import argparse
import sys
from pathlib import Path

from .ceilings import CEILINGS, excesses, record

parser = argparse.ArgumentParser(prog="scripts/structure/check", description=__doc__)
parser.add_argument("--record", action="store_true", help=f"write the counts to {CEILINGS}")
root = Path(__file__).resolve().parent.parent.parent
if parser.parse_args().record:
    record(root)
elif above := excesses(root):
    sys.exit("\n".join([f"The code's structure is worse than {CEILINGS} allows:", *above]))
