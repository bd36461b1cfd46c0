#!/usr/bin/env python3
"""`import` exits 0 with times 2 h off, though the heading states their zone.

Control: the zone stands alone in brackets.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

CASES = [
    ("Time Europe/Berlin", 16, "UTC"),
    ("time_Europe/Berlin", 16, "UTC"),
    ("Time (local Europe/Berlin)", 16, "UTC"),
    ("Time UTC (site Europe/Berlin)", 14, "Europe/Berlin"),
]
if "--control" in sys.argv:
    CASES = [
        ("Time (Europe/Berlin)", 16, "UTC"),
        ("Time (UTC)", 14, "Europe/Berlin"),
        ("Time UTC", 14, "Europe/Berlin"),
    ]
wrong = 0
for heading, hour, zone in CASES:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "f.csv").write_text(
            f"{heading},lat,lon\n"
            + "".join(f"2026-07-25 {hour}:30:0{i},54,-1.5\n" for i in range(6))
        )
        words = [
            os.path.abspath("jigsaw"),
            "import",
            "f.csv",
            "-o",
            "o",
            "--max-gap",
            "none",
            "--column",
            f"time={heading}",
            "--time-zone",
            zone,
        ]
        code = subprocess.run(words, cwd=folder, capture_output=True).returncode
        if code not in (0, 2):
            sys.exit(2)
        bad = (
            code == 0
            and json.loads(Path(folder, "o/trace.jsonl").read_text().splitlines()[0])["t"]
            != 1784989800000
        )
        print(heading, zone, "MISREAD" if bad else "refused" if code else "right")
        wrong += bad
sys.exit(1 if wrong else 0)
