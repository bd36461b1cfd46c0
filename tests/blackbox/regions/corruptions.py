"""Shows that the judge can fail: each corruption of a right history must fail its check."""

from collections.abc import Callable, Iterator

from ..logs import Json
from .history import History
from .judge import RegionsJudge

Change = Callable[[list[Json]], list[Json]]


def _each(answer: str, change: Callable[[Json], Json]) -> Change:
    return lambda lines: [x | change(x) if x.get("answer") == answer else x for x in lines]


def _without_first_line(answers: list[Json]) -> list[Json]:
    return [answer | {"lines": answer["lines"][1:]} for answer in answers]


def _reopened(records: list[Json]) -> list[Json]:
    return records + [record for record in records if record.get("answer") == "unknown"]


CORRUPTIONS: dict[str, tuple[str, Change]] = {
    "run": ("run", lambda runs: [run | {"errors": ["a node stopped"]} for run in runs]),
    "stored": ("evidence", _without_first_line),
    "right": ("feeds", _each("violation", lambda _: {"answer": "clear"})),
    "tolerant": ("feeds", _each("clear", lambda _: {"answer": "unknown", "evidence": "lost"})),
    "early": ("feeds", _each("unknown", lambda _: {"answer": "clear"})),
    "blockers": ("feeds", _each("unknown", lambda _: {"missing": [{"agent": "another"}]})),
    "final": ("feeds", _reopened),
    "covered": ("verdicts", _without_first_line),
    "proved": ("feeds", _each("violation", lambda record: {"events": record["events"][1:]})),
    "feed": ("feeds", lambda records: records[: len(records) * 9 // 10]),
    "paged": ("pages", lambda pages: [p for p in pages if p["side"] == pages[0]["side"]]),
    "fires": ("pages", lambda pages: [q for p in pages for q in (p, p | {"state": "resolved"})]),
    "ended": ("pages", lambda pages: [p for p in pages if p.get("state") != "resolved"]),
    "orders": ("audit", lambda entries: entries * 2),
    "prompt": ("feeds", _each("violation", lambda record: {"shown": record["shown"] + 5000})),
    "progress": ("feeds", _each("clear", lambda record: {"shown": record["shown"] + 10_000})),
}


class _Corrupted(History):
    def __init__(self, right: History, file: str, change: Change) -> None:
        super().__init__(right.folder)
        self._file, self._change = file, change

    def read(self, name: str) -> list[Json]:
        lines = super().read(name)
        return self._change(lines) if name == self._file else lines


def checks_that_cannot_fail(right: History) -> Iterator[str]:
    for check, (file, change) in CORRUPTIONS.items():
        judge = RegionsJudge(_Corrupted(right, file, change))
        judge.judge()
        if check not in judge.failures:
            yield check
