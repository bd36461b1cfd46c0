"""Compares a program's own log with what its source has kept."""

from __future__ import annotations

from collections import Counter
from typing import Any, Iterable, Mapping, NamedTuple

from ._events import NOT_ACTIONS, check, text_of
from ._recovery import Recovery, key_of


class Comparison(NamedTuple):
    missing: list[tuple[str, int, dict[str, object]]]  # The type, time and fields of each.
    older_ms: list[int]  # The times of the log's actions that the source has only counted.
    has_all_kept: bool


def compare(
    own_log: Iterable[Mapping[str, Any]], known: Recovery, source: str, concerns: list[str]
) -> Comparison:
    kept, older_ms, missing = Counter(known.keys), [], []
    events = sorted(map(dict, own_log), key=lambda event: event["t"])
    blinds_ms = known.blinds_kept_through_ms(e["until"] for e in events if e["type"] == "blind")
    for fields in events:
        type, t_ms = fields.pop("type"), fields.pop("t")
        check(type, fields)
        if type == "blind" and fields["until"] > blinds_ms:
            missing.append((type, t_ms, {"concerns": concerns, **fields}))
        elif type in NOT_ACTIONS or t_ms <= known.since_ms:
            continue
        elif t_ms <= known.after_ms:
            older_ms.append(t_ms)
        elif kept.get(key := key_of(t_ms, text_of(source, type, 0, t_ms, fields))):
            kept[key] -= 1
        else:
            missing.append((type, t_ms, fields))
    return Comparison(missing, older_ms, not any(kept.values()))
