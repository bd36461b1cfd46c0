"""Where a recovery would begin, and which actions after that it must not record again."""

from __future__ import annotations

import re

_MOST_KEYS = 256
_SORT_BITS = 16


def key_of(t_ms: int, text: str) -> int:
    """An action's time, type and kind. A program's own log may lack its other fields."""
    kind = re.search(',"kind":"[^"]*', text)
    sort = 0
    for byte in (text[: text.index(",")] + (kind[0] if kind else "")).encode():
        sort = (sort * 31 + byte) % (1 << _SORT_BITS)
    return t_ms << _SORT_BITS | sort


class Recovery:
    def __init__(self, after_ms: int, *keys: int) -> None:
        self.after_ms = after_ms
        self.keys = list(keys)

    def begin_after(self, t_ms: int) -> None:
        self.after_ms = max(self.after_ms, t_ms)
        self.keys = [key for key in self.keys if key >> _SORT_BITS > self.after_ms]

    def remember(self, key: int) -> None:
        if key >> _SORT_BITS > self.after_ms:
            self.keys.append(key)
        if len(self.keys) > _MOST_KEYS:
            self.begin_after(min(self.keys) >> _SORT_BITS)
