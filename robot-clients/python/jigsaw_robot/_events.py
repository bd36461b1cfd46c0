"""The text of an event's line, and what a program may put in it."""

from __future__ import annotations

from ._link import encode

NOT_ACTIONS = ("position", "off", "blind")
_MAX_LINE_BYTES = 65_000  # The agent takes 64 KiB, and `clock_set` may be added.
_OWN_TYPES = ("alive", "end", "recovered")
_OWN_FIELDS = {"type", "t", "source", "source_seq", "clock_set", "acting", "numbers_id"}


def check(type: str, fields: dict[str, object]) -> None:
    if type in _OWN_TYPES or not _OWN_FIELDS.isdisjoint(fields):
        raise ValueError(f"the client writes {_OWN_TYPES} and {sorted(_OWN_FIELDS)} itself")


def text_of(
    source: str, type: str, number: int, t_ms: int, fields: dict[str, object], acting_ms: int = 0
) -> str:
    if any(fields.get(name) != fields.get(name) for name in ("lat", "lon")):  # NaN is no fix.
        fields = {name: value for name, value in fields.items() if name not in ("lat", "lon")}
    own = {"type": type, "source": source, "source_seq": number, "t": t_ms}
    # `acting` comes last, where a kept line's reader looks for it.
    text = encode({**own, **fields, **({"acting": acting_ms} if acting_ms else {})})
    if len(text) > _MAX_LINE_BYTES:
        raise ValueError(f"an event has at most {_MAX_LINE_BYTES} bytes")
    return text


def is_fix(type: str, fields: dict[str, object]) -> bool:
    lat, lon = fields.get("lat"), fields.get("lon")
    return type != "blind" and bool(lat or lon) and lat == lat and lon == lon
