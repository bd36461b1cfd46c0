"""What a run's faults rule out, and how much lateness they excuse."""

from ..logs import Json
from ..place import DEADLINE_MS

# How long after a fault's end no deadline is held against the cluster.
HEALING_MS = 10_000
# What a region had before it was resumed is decided again within this time.
DECIDED_AGAIN_MS = 60_000
OF_LINKS = "cut", "mute", "deaf", "partial", "flapping"


class Weather:
    def __init__(self, faults: list[Json]) -> None:
        self.faults = sorted(faults, key=lambda fault: fault["from"])

    def is_barred(self, source: str, sink: str, sent: int, by: int) -> bool:
        """Whether nothing that one region had only from `sent` can be at the other `by` then."""
        for fault in self.faults:
            leaves, enters = source == fault["region"], sink == fault["region"]
            stops = {"cut": True, "mute": leaves, "deaf": enters}.get(fault["kind"])
            if leaves != enters and stops and fault["from"] <= sent and by < fault["to"]:
                return True
        return False

    def arrival(self, source: str, sink: str, t: int) -> int:
        """When the deadline begins for what one region has at `t` and the other needs."""
        for fault in self.faults:
            kind, hit = fault["kind"], [end == fault["region"] for end in (source, sink)]
            hinders = (
                (kind in ("outage", "loss") and any(hit))
                or (kind in OF_LINKS and hit[0] != hit[1])
                or (kind == "narrow" and source != sink)
            )
            if hinders and t >= fault["from"] - DEADLINE_MS:
                is_backlog = kind == "loss" and t <= fault["to"]
                t = max(t, fault["to"] + (DECIDED_AGAIN_MS if is_backlog else HEALING_MS))
        return t

    def loses(self, region: str, t: int) -> bool:
        """Whether the region's machines were lost so soon after `t` that its mirror may lack it."""
        return any(
            fault["from"] - DEADLINE_MS <= t <= fault["to"]
            for fault in self.faults
            if fault["kind"] == "loss" and region == fault["region"]
        )
