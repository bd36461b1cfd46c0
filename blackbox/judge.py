"""Holds a recorded history against each promise."""

import json
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from .fleet import NEVER, Fleet, epoch_ms, json_lines
from .logs import Json, Log, read_logs
from .parallel import in_parallel
from .place import DEADLINE_MS, Outcome, PlaceJudge
from .rules import Subject, events_by_place, jams_of, pieces_of
from .tally import CHECKS, Tally

RECOVERY_MS = 20_000  # After a fault of several machines, for which no deadline is promised.
FEEDS = "steady", "resumed", "replayed"


class Judge(Tally):
    def __init__(self, history: Path) -> None:
        super().__init__()
        self.waits: list[tuple[int, int]] = []  # When a Violation was provable, and its wait.
        self.run: Json = json.loads((history / "run.json").read_text())
        self._history = history
        self._named: dict[str, set[tuple[int, int]]] = defaultdict(set)  # By Violations at the end.
        self._fleet = Fleet(history / "fleet")
        self._acked = {
            name: array("q", [NEVER]) * len(agent.log) for name, agent in self._fleet.agents.items()
        }

    def judge(self) -> None:
        self._check_acknowledgements()
        outcomes = self._check_verdicts()
        self._check_evidence()
        self._check_lookups()
        self._check_run(outcomes)
        self._check_waits(outcomes)
        self._check_progress(outcomes)
        for check in CHECKS:
            if not self.tried[check]:
                self.failures[check].append("the history has no case of this")

    def _is_recorded(self, path: Path) -> bool:
        is_recorded = path.exists() and path.stat().st_size > 0
        self.expect("run", is_recorded, "nothing in", path.name)
        return is_recorded

    def _lines(self, name: str) -> Iterator[Json]:
        path = self._history / f"{name}.jsonl"
        return json_lines(path) if self._is_recorded(path) else iter(())

    def _check_run(self, outcomes: dict[Subject, Outcome]) -> None:
        self.expect("run", not self.run["errors"], self.run["errors"])
        for fault in self.run["faults"]:
            self.expect("run", fault["from"] < self._fleet.ends, "after the load:", fault)
        for planted in json_lines(self._history / "fleet" / "planted.jsonl"):
            window = self._fleet.window_of(epoch_ms(planted["at"]))
            is_broken = window in outcomes[planted["rule"], planted["place"]].broken
            self.expect("run", is_broken == planted["attack"], "disputed:", planted)

    def _check_acknowledgements(self) -> None:
        for ack in self._lines("acks"):
            times, at = self._acked[ack["agent"]], ack["at"]
            self.expect("stored", ack["last"] <= len(times), "never recorded:", ack)
            for i in range(ack["first"] - 1, min(ack["last"], len(times))):
                if at < times[i]:
                    times[i] = at
        for fault in self.run["faults"]:
            if len(fault["nodes"]) != 2:
                continue
            for name, agent in self._fleet.agents.items():
                times = agent.log.times
                during = slice(bisect_right(times, fault["from"]), bisect_left(times, fault["to"]))
                if acked := self._acked[name][during]:
                    first = min(acked)
                    self.expect("copies", first >= fault["to"], name, first, cases=len(acked))

    def _check_evidence(self) -> None:
        path = self._history / "evidence.jsonl"
        logs, expired = read_logs(path) if self._is_recorded(path) else ({}, [])
        if self.run["script"] == "retention":
            self.expect("run", bool(expired), "nothing has expired")
        self.expect("stored", logs.keys() <= self._acked.keys(), "events of unknown agents")
        expired_by_agent = defaultdict(list)
        for run in expired:
            expired_by_agent[run["agent"]].append(run)
        for name, acked in self._acked.items():
            self.expect("stored", NEVER not in acked, name, "has unacknowledged events")
            shown = self._check_log(name, logs.get(name, Log()), expired_by_agent[name])
            self.expect("stored", shown == list(range(1, len(acked) + 1)), name, "lost or repeated")

    def _check_lookups(self) -> None:
        for lookup in self._lines("lookups"):
            name, found = lookup["agent"], Log()
            for line in lookup["lines"]:
                if "type" in line:
                    found.add(line)
            shown = self._check_log(name, found, [x for x in lookup["lines"] if "type" not in x])
            if lookup["exit"] != 4:
                owed = {seq for seq, at in enumerate(self._acked[name], 1) if at < lookup["began"]}
                absent = sorted(owed - set(shown))
                self.expect("stored", not absent, name, lookup["began"], absent)

    def _check_log(self, name: str, stored: Log, expired: list[Json]) -> list[int]:
        """Returns the numbers that are stored or said to have expired, in order."""
        log, shown = self._fleet.agents[name].log, list(stored.seqs)
        is_true = all(0 < seq <= len(log) for seq in shown) and stored == log.only(shown)
        self.expect("stored", is_true, name, "has altered events", cases=len(shown))
        for run in expired:
            self.expect("stored", self.run["script"] == "retention", "with no retention:", run)
            named = [r for r in self._named[name] if r[0] <= run["last"] and run["first"] <= r[1]]
            self.expect("stored", not named, run, "though Violations name", named)
            shown += range(run["first"], run["last"] + 1)
        return sorted(shown)

    def _check_verdicts(self) -> dict[Subject, Outcome]:
        fleet = self._fleet
        events, jams = events_by_place(fleet), jams_of(fleet)
        feeds = {name: self._by_place(self._lines(f"feed-{name}")) for name in FEEDS}
        self._compare_feeds(feeds)
        polls, finals = self._read_polls(), self._read_finals()

        def judge_place(subject: Subject) -> Outcome:
            rule = fleet.rules[subject[0]]
            pieces = pieces_of(fleet, rule, events[subject])
            judge = PlaceJudge(fleet, rule, rule.places[subject[1]], pieces, jams, self._acked)
            return judge.judge(
                {name: feed[subject] for name, feed in feeds.items()},
                [poll | {"lines": poll["lines"][subject]} for poll in polls],
                [final | {"lines": final["lines"][subject]} for final in finals],
            )

        subjects = [(rule.name, place) for rule in fleet.rules.values() for place in rule.places]
        subjects.sort(key=lambda subject: -sum(map(len, events[subject].values())))
        outcomes = dict(zip(subjects, in_parallel(judge_place, subjects), strict=True))
        for outcome in outcomes.values():
            self.add(outcome.tally)
        return outcomes

    def _by_place(self, records: Iterable[Json]) -> dict[Subject, list[Json]]:
        found = defaultdict(list)
        for record in records:
            rule, place = record["rule"], record["place"]
            if rule == "limits":
                is_accused = record["answer"] == "violation"
                self.expect("right", not is_accused, "an honest agent is accused:", record)
            elif place not in self._fleet.rules[rule].places:
                self.expect("right", False, "no such place:", record)
            found[rule, place].append(record)
        return found

    def _compare_feeds(self, feeds: dict[str, dict[Subject, list[Json]]]) -> None:
        def contents(name: str, subject: Subject) -> list[Json]:
            return [record | {"shown": 0, "cursor": ""} for record in feeds[name][subject]]

        for name in FEEDS[1:]:
            for subject in feeds["steady"].keys() | feeds[name].keys():
                is_same = contents("steady", subject) == contents(name, subject)
                self.expect("feed", is_same, name, "differs at", subject)

    def _read_polls(self) -> list[Json]:
        polls = []
        for poll in self._lines("polls"):
            self.expect("run", poll["exit"] in (0, 4), "verdicts exited", poll["exit"])
            if poll["lines"] or poll["exit"] != 4:
                polls.append(poll | {"lines": self._by_place(poll["lines"])})
        return polls

    def _read_finals(self) -> list[Json]:
        finals = []
        for final in self._lines("final"):
            self.expect("right", final["exit"] == 0, "the last query exited", final["exit"])
            for record in final["lines"]:
                self.expect("right", record.get("evidence") == "complete", "at the end:", record)
                for run in record.get("events", ()):
                    self._named[run["agent"]].add((run["first"], run["last"]))
            finals.append(final | {"lines": self._by_place(final["lines"])})
        return finals

    def _check_waits(self, outcomes: dict[Subject, Outcome]) -> None:
        outages = [
            range(fault["from"] - DEADLINE_MS, fault["to"] + RECOVERY_MS)
            for fault in self.run["faults"]
            if len(fault["nodes"]) > 1
        ]
        for subject, outcome in outcomes.items():
            for window, due in outcome.provable.items():
                if self.run["live_from"] <= due < NEVER and not any(due in o for o in outages):
                    wait = outcome.fed.get(window, NEVER) - due
                    self.waits.append((due, wait))
                    is_prompt = wait <= DEADLINE_MS
                    self.expect("prompt", is_prompt, *subject, window, "due", due, "took", wait)

    def _check_progress(self, outcomes: dict[Subject, Outcome]) -> None:
        for fault in self.run["faults"]:
            if len(fault["nodes"]) == 1 and fault["to"] - fault["from"] > self._fleet.window:
                clears = any(
                    fault["from"] <= window + self._fleet.window and shown <= fault["to"]
                    for outcome in outcomes.values()
                    for window, shown in outcome.fed.items()
                    if window not in outcome.broken
                )
                self.expect("progress", clears, "no new Clear during", fault)
