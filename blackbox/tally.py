"""The checks, and the count of how each has fared."""

from collections import Counter, defaultdict

CHECKS = {
    "run": "the run was whole, and every fault came under load",
    "stored": "acknowledged events are stored once and unaltered",
    "copies": "one machine alone acknowledges nothing",
    "right": "no false Clear or Violation, and none missed",
    "early": "no verdict before its time, and no Clear while a jammed agent is in reach",
    "blockers": "an Unknown names the jammed agents in reach, and their missing numbers",
    "final": "verdicts are final for every reader",
    "proved": "a Violation's events prove it",
    "prompt": "Violations come within 5 s under one failure at a time",
    "progress": "Clears go on while one machine is out",
    "feed": "the feed resumes with nothing missed or repeated",
}


class Tally:
    """`tried` counts each check's cases, and `failures` lists those that failed."""

    def __init__(self) -> None:
        self.tried: Counter[str] = Counter()
        self.failures: dict[str, list[str]] = defaultdict(list)

    def expect(self, check: str, holds: bool, *about: object, cases: int = 1) -> None:
        self.tried[check] += cases
        if not holds:
            self.failures[check].append(" ".join(map(str, about))[:400])

    def add(self, other: "Tally") -> None:
        self.tried += other.tried
        for check, failures in other.failures.items():
            self.failures[check] += failures
