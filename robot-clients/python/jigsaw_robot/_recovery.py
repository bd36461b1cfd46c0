"""The time since which every kept action is known, and those actions."""

from __future__ import annotations

from typing import NamedTuple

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
    def __init__(self, after_ms: int = 0, blind_ms: int = 0, *numbers: int) -> None:
        self.after_ms = after_ms
        self.blind_ms = blind_ms  # The end of the program's own latest `blind`.
        self.keys = list(map(Key, numbers[::2], numbers[1::2]))

    def numbers(self) -> list[int]:
        return [self.after_ms, self.blind_ms, *(number for key in self.keys for number in key)]

    def begin_after(self, t_ms: int) -> None:
        self.after_ms = max(self.after_ms, t_ms)
        self.keys = [key for key in self.keys if key.t_ms > self.after_ms]

    def remember(self, key: Key) -> None:
        if key.t_ms > self.after_ms:
            self.keys.append(key)
        if len(self.keys) > _MOST_KEYS:
            self.begin_after(min(self.keys).t_ms)
