"""Reports a robot's events to `jigsaw agent run --socket`. Begin with `Source`."""

from ._source import NotRecordedError, Source, WouldBreakError

__all__ = ["NotRecordedError", "Source", "WouldBreakError"]
