"""Holds what each route was told about one place against that place's verdicts."""

from collections.abc import Callable

from ..fleet import NEVER, epoch_ms
from ..logs import Json
from ..place import DEADLINE_MS
from .weather import Weather

# The routes for all regions. Each of the others has its region's name.
FOR_ALL, ALERTMANAGER = "all", "alertmanager"


class PlacePages:
    def __init__(
        self, owner: str, records: list[Json], weather: Weather, expect: Callable[..., None]
    ) -> None:
        """`records` are the place's in its owner's feed."""
        self._owner, self._weather, self._expect = owner, weather, expect
        self._violations = [record for record in records if record["answer"] == "violation"]
        self._clears = [record for record in records if record["answer"] == "clear"]

    def judge(self, route: str, pages: list[Json], window: int, ends: int) -> None:
        """`pages` are that route's, in the order of their arrival."""
        quiet = _quiet_spans(pages)
        for record in self._violations:
            named = {piece["agent"].partition(".")[0] for piece in record["events"]}
            if route in (FOR_ALL, ALERTMANAGER, self._owner, *named):
                due = self._weather.arrival(self._owner, self._owner, record["shown"]) + DEADLINE_MS
                self._expect("paged", quiet[0][1] <= due, route, "has no page by", due, record)
                until = self._first_clear(epoch_ms(record["to"])) + window
                lulls = [(a, b) for a, b in quiet if max(a, due) < min(b, until)]
                self._expect("fires", not lulls, "nothing fires at", route, "in", lulls, record)
        for page in pages:
            if page["state"] == "resolved" and "to" in page:
                is_over = self._first_clear(epoch_ms(page["from"])) + window <= page["shown"]
                self._expect("fires", is_over, "ended with no Clear:", page)
        if pages and any(epoch_ms(clear["to"]) >= ends for clear in self._clears):
            self._expect("ended", quiet[-1][1] == NEVER, "still fires at", route, pages[-1])

    def _first_clear(self, since: int) -> int:
        starts = (epoch_ms(clear["from"]) for clear in self._clears)
        return min((start for start in starts if start >= since), default=NEVER)


def _quiet_spans(pages: list[Json]) -> list[tuple[int, int]]:
    """When no alert fired. A receiver drops a repeat of an id and its state."""
    spans, since = [], 0
    seen: set[tuple[str, str]] = set()
    firing: dict[str, Json] = {}
    for page in pages:
        if (page["id"], page["state"]) in seen:
            continue
        seen.add((page["id"], page["state"]))
        if page["state"] == "firing":
            if not firing:
                spans.append((since, page["shown"]))
            firing[page["id"]] = page
        elif ended := [name for name, alert in firing.items() if _ends(page, alert)]:
            for name in ended:
                del firing[name]
            since = page["shown"]
    return spans if firing else [*spans, (since, NEVER)]


def _ends(page: Json, alert: Json) -> bool:
    """A reset ends the alerts that its region has forgotten by losing history."""
    if page["kind"] != "reset":
        return bool(page["id"] == alert["id"])
    return (
        page["sent_by"] == alert["sent_by"]
        and alert["shown"] < epoch_ms(page["restored"])
        and alert["id"] not in page["still_firing"]
    )
