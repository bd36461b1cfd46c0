"""What a program's own log must match: the latest kept actions, and a count of the others."""

from __future__ import annotations

from typing import NamedTuple, Sequence

_MOST_KEYS = 256


class Key(NamedTuple):
    t_ms: int
    digest: int  # Of all its fields, in any order.


def key_of(t_ms: int, text: str) -> Key:
    digest = 0
    for field in text[:-1].encode().split(b","):
        if not field.startswith(b'"source_seq":'):
            fnv = 2166136261
            for byte in field:
                fnv = (fnv ^ byte) * 16777619 % (1 << 32)
            digest += fnv * fnv  # In a plain sum, changes to two fields could cancel.
    return Key(t_ms, digest % (1 << 64))


class Recovery:
    def __init__(self, numbers: Sequence[int] = (0, 0, 0, 0, 0)) -> None:
        # `older` actions lie between the first two times, and `keys` has each one since. The
        # program's latest `blind` ends at the third. `owed`: a crash has had no `recovered`.
        self.since_ms, self.after_ms, self.older, self.blind_ms, self.owed = numbers[:5]
        self.keys = list(map(Key, numbers[5::2], numbers[6::2]))

    def numbers(self) -> list[int]:
        keys = (number for key in self.keys for number in key)
        return [self.since_ms, self.after_ms, self.older, self.blind_ms, self.owed, *keys]

    def begin_after(self, t_ms: int) -> None:
        self.count_through(t_ms)
        self.since_ms, self.older = self.after_ms, 0

    def count_through(self, t_ms: int) -> None:
        self.after_ms = max(self.after_ms, t_ms)
        later = [key for key in self.keys if key.t_ms > self.after_ms]
        self.older += len(self.keys) - len(later)
        self.keys = later

    def remember(self, key: Key) -> None:
        if key.t_ms > self.after_ms:
            self.keys.append(key)
        elif key.t_ms > self.since_ms:
            self.older += 1
        if len(self.keys) > _MOST_KEYS:
            self.count_through(min(self.keys).t_ms)
