"""What a program's own log must match: the latest kept actions, and a count of the others."""

from __future__ import annotations

import re
from typing import Iterable, NamedTuple, Sequence

MOST_AHEAD_MS = 100
_MOST_KEYS = 256
_MOST_KEYS_WHILE_OWED = 1 << 16  # A program that never recovers must not fill its memory.


class Key(NamedTuple):
    t_ms: int
    digest: int  # Of all its fields, in any order.


def key_of(t_ms: int, text: str) -> Key:
    digest = 0
    for field in text[:-1].encode().split(b","):
        if not field.startswith(b'"source_seq":'):
            fnv = 2166136261
            # The two clients end a fraction differently.
            for byte in re.sub(rb"(:-?\d+\.\d*?)0*$", lambda cut: cut[1].rstrip(b"."), field):
                fnv = (fnv ^ byte) * 16777619 % (1 << 32)
            digest += fnv * fnv  # In a plain sum, changes to two fields could cancel.
    return Key(t_ms, digest % (1 << 64))


class Recovery:
    def __init__(self, numbers: Sequence[int] = (0,) * 7) -> None:
        # `older` actions lie between the first two times, and `keys` has each one since. The
        # program's latest `blind` ends at the third. `owed`: a crash awaits its `recover`.
        self.since_ms, self.after_ms, self.older, self.blind_ms, self.owed = numbers[:5]
        self.acted_ms = numbers[5]  # No kept action is later.
        self.blind_ends = numbers[6]  # Their sum, which tells whether a log has just the same.
        self.keys = list(map(Key, numbers[7::2], numbers[8::2]))

    def numbers(self) -> list[int]:
        keys = (number for key in self.keys for number in key)
        span = (self.since_ms, self.after_ms, self.older)
        return [*span, self.blind_ms, self.owed, self.acted_ms, self.blind_ends, *keys]

    def start_clean(self, now_ms: int) -> None:
        """If the clock has gone back, new actions may lie among old ones, and are only counted."""
        self.after_ms = max(now_ms, self.acted_ms)
        self.since_ms = now_ms if self.after_ms > now_ms + MOST_AHEAD_MS else self.after_ms
        self.older, self.blind_ends, self.keys = 0, 0, []

    def remember_blind(self, until_ms: int) -> None:
        self.blind_ms = max(self.blind_ms, until_ms)
        if until_ms > self.since_ms:
            self.blind_ends = (self.blind_ends + until_ms) % (1 << 64)

    def blinds_kept_through_ms(self, logged_ends_ms: Iterable[int]) -> int:
        """A log's blinds that end later must be recorded. If an earlier one is lost, all must."""
        ends = sum(ms for ms in logged_ends_ms if self.since_ms < ms <= self.blind_ms)
        return max(self.since_ms, self.blind_ms if ends % (1 << 64) == self.blind_ends else 0)

    def begin_after(self, t_ms: int) -> None:
        self.count_through(t_ms)
        self.since_ms, self.older = self.after_ms, 0
        self.acted_ms = max(self.acted_ms, t_ms)

    def count_through(self, t_ms: int) -> None:
        self.after_ms = max(self.after_ms, t_ms)
        later = [key for key in self.keys if key.t_ms > self.after_ms]
        self.older += len(self.keys) - len(later)
        self.keys = later

    def remember(self, key: Key) -> None:
        self.acted_ms = max(self.acted_ms, key.t_ms)
        if key.t_ms > self.after_ms:
            self.keys.append(key)
        elif key.t_ms > self.since_ms:
            self.older += 1
        most = _MOST_KEYS_WHILE_OWED if self.owed else _MOST_KEYS
        if len(self.keys) > most:
            # Of many, half go at once, or each new action would have to sort them all.
            staying = most // 2 if self.owed else most
            self.count_through(sorted(self.keys)[-staying - 1].t_ms)
