"""Where a recovery would begin, and which actions after that it must not record again."""

from __future__ import annotations

_MOST_TIMES = 256


class Recovery:
    def __init__(self, after_ms: int, *times_ms: int) -> None:
        self.after_ms = after_ms
        self.times_ms = list(times_ms)

    def begin_after(self, t_ms: int) -> None:
        self.after_ms = max(self.after_ms, t_ms)
        self.times_ms = [other for other in self.times_ms if other > self.after_ms]

    def remember(self, t_ms: int) -> None:
        if t_ms > self.after_ms:
            self.times_ms.append(t_ms)
        if len(self.times_ms) > _MOST_TIMES:
            self.begin_after(min(self.times_ms))
