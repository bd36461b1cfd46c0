"""Sorts gigabytes of verdict records by place. They stay packed until that place is judged."""

import pickle
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from .logs import Json, in_chunks
from .rules import Subject


class Records:
    def __init__(self, records: Iterable[Json] = ()) -> None:
        by_place = defaultdict(list)
        for record in records:
            by_place[record["rule"], record["place"]].append(record)
        self.packed = {subject: [pickle.dumps(part)] for subject, part in by_place.items()}

    def of(self, subject: Subject) -> list[Json]:
        return [record for part in self.packed.get(subject, ()) for record in pickle.loads(part)]


def read_feed(path: Path) -> Records:
    feed = Records()
    for chunk in in_chunks(path, Records):
        for subject, parts in chunk.packed.items():
            feed.packed.setdefault(subject, []).extend(parts)
    return feed


def read_queries(path: Path) -> list[Json]:
    """Each query's `lines` are its `Records`."""

    def pack(queries: list[Json]) -> list[Json]:
        return [query | {"lines": Records(query["lines"])} for query in queries]

    return [query for chunk in in_chunks(path, pack) for query in chunk]
