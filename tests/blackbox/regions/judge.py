"""Holds the history of a regional cluster against promises 1 to 8."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from ..fleet import NEVER, Fleet
from ..logs import Json, Log
from ..place import DEADLINE_MS
from ..rules import Subject, events_by_place, jams_of
from ..tally import Tally
from .history import History
from .place import SharedPlace, Truth
from .weather import Weather

WARM_UP_MS = 10_000
CHECKS = {
    "run": "the run was whole, and every fault came under load",
    "stored": "acknowledged events are stored once and unaltered",
    "right": "no false Clear or Violation, and none missed",
    "tolerant": "no Clear that the tolerance puts in doubt, and no doubt beyond it",
    "early": "no Clear while an agent in reach is jammed, or is behind a cut",
    "blockers": "an Unknown names whom it awaits",
    "final": "verdicts are final on each side, and for a reader that changes sides",
    "covered": "an answer has each window of each place in its scope, once",
    "proved": "a Violation's events prove it",
    "feed": "every reader gets every verdict in its scope",
    "paged": "each breach reaches each route that it concerns, and no false one does",
    "fires": "some alert fires at each such route until the place is Clear",
    "ended": "every alert ends, if its place ends Clear",
    "orders": "each side takes its own orders, and keeps them",
    "prompt": "Violations and their pages come within 5 s",
    "progress": "acknowledgements and Clears go on, unless they need what is away",
}


class RegionsJudge(Tally):
    def __init__(self, history: History) -> None:
        super().__init__()
        self.waits: dict[str, list[int]] = defaultdict(list)
        self._history = history
        (self._run,) = history.read("run")
        fleet = Fleet(history.folder / "fleet")
        acked = {name: [NEVER] * len(agent.log) for name, agent in fleet.agents.items()}
        for ack in history.read("acks"):
            times = acked[ack["agent"]]
            for i in range(ack["first"] - 1, ack["last"]):
                times[i] = min(times[i], ack["at"])
        live_from = min(map(min, acked.values())) + WARM_UP_MS
        weather, routes = Weather(self._run["faults"]), self._run["routes"]
        self._truth = Truth(fleet, jams_of(fleet), acked, weather, live_from, routes)

    def judge(self) -> None:
        self._check_acknowledgements()
        self._check_evidence()
        self._check_verdicts()
        self._check_orders()
        self.expect("run", not self._run["errors"], self._run["errors"])
        for fault in self._run["faults"]:
            self.expect("run", fault["from"] < self._truth.fleet.ends, "not under load:", fault)
        for check in CHECKS:
            self.expect("run", self.tried[check] > 0, "the history has no case of", check)

    def _check_acknowledgements(self) -> None:
        truth = self._truth
        for name, agent in truth.fleet.agents.items():
            self.expect("stored", NEVER not in truth.acked[name], name, "has unacknowledged events")
            for seq, at in enumerate(truth.acked[name], 1):
                sent = max(truth.received(name, seq), truth.live_from)
                wait = at - truth.weather.arrival(agent.region, agent.region, sent)
                self.expect("progress", wait <= DEADLINE_MS, name, seq, sent, "acknowledged", wait)

    def _check_evidence(self) -> None:
        unread = set(self._truth.acked)
        for lookup in self._history.read("evidence"):
            name, stored = lookup["agent"], Log()
            log = self._truth.fleet.agents[name].log
            for line in lookup["lines"]:
                stored.add(line)
            seqs = list(stored.seqs)
            is_true = all(0 < seq <= len(log) for seq in seqs) and stored == log.only(seqs)
            self.expect("stored", is_true, name, "has altered events", cases=len(seqs))
            self.expect("stored", seqs == sorted(set(seqs)), name, "has repeated events")
            began = lookup["began"]
            if lookup["last"] or lookup["whole"]:
                owed = {seq for seq, at in enumerate(self._truth.acked[name], 1) if at < began}
                absent = sorted(owed - set(seqs))
                self.expect("stored", not absent, name, lookup["node"], began, "lacks", absent)
            if lookup["last"]:
                unread.remove(name)
        self.expect("run", not unread, "never read back:", unread)

    def _check_verdicts(self) -> None:
        fleet = self._truth.fleet
        regions = {agent.region for agent in fleet.agents.values()}
        readers = ["roaming", *(f"{scope} {r}" for scope in ("own", "whole") for r in regions)]
        fed = [line for line in self._history.read("feeds") if "rule" in line]
        feeds = {name: _by_place(r for r in fed if r["reader"] == name) for name in readers}
        polls = [
            poll | {"lines": _by_place(poll["lines"])}
            for poll in self._history.read("verdicts")
            if poll["lines"] or poll["whole"] or poll["last"]
        ]
        self.expect("run", {poll["side"] for poll in polls if poll["last"]} == regions, "no end")
        grave = "breach", "limits", "contradiction"
        pages = _by_place(page for page in self._history.read("pages") if page["kind"] in grave)
        resets = [page for page in self._history.read("pages") if page["kind"] == "reset"]
        has_lost = any(fault["kind"] == "loss" for fault in self._run["faults"])
        self.expect("ended", has_lost or not resets, "a reset, though no region was lost:", resets)
        events = events_by_place(fleet)
        for rule in fleet.rules.values():
            for place in rule.places.values():
                subject = rule.name, place.name
                judge = SharedPlace(self._truth, rule, place, events[subject], self)
                judge.judge(
                    {reader: feed.pop(subject, []) for reader, feed in feeds.items()},
                    [poll | {"lines": poll["lines"].pop(subject, [])} for poll in polls],
                    pages.pop(subject, []),
                    resets,
                )
                for kind, wait in judge.waits:
                    self.waits[kind].append(wait)
        self.expect("paged", not pages, "no such place, or an honest agent:", list(pages))
        for others in *feeds.values(), *(poll["lines"] for poll in polls):
            for subject, records in others.items():
                answers = {record["answer"] for record in records}
                is_right = subject[0] == "limits" and "violation" not in answers
                self.expect("right", is_right, "no such place, or an honest agent:", subject)

    def _check_orders(self) -> None:
        regions = {agent.region for agent in self._truth.fleet.agents.values()}
        audit = Counter((entry["side"], entry["reason"]) for entry in self._history.read("audit"))
        for order in self._history.read("orders"):
            self.expect("orders", order["owed"] in (None, order["exit"]), order)
            for region in [order["region"]] if order["region"] else regions:
                entries = audit[region, order["reason"]]
                if order["exit"] == 0 and not self._truth.weather.loses(region, order["shown"]):
                    self.expect("orders", entries == 1, entries, "entries in", region, order)
                elif order["owed"] == 4:
                    self.expect("orders", entries == 0, "carried out in", region, order)


def _by_place(records: Iterable[Json]) -> dict[Subject, list[Json]]:
    found = defaultdict(list)
    for record in records:
        found[record["rule"], record["place"]].append(record)
    return found
