"""Holds a recorded history against each promise."""

import json
from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from .fleet import NEVER, Fleet, epoch_ms, json_lines
from .keys import GUARD_RULE
from .logs import Json, Log, read_logs
from .parallel import in_parallel
from .place import DEADLINE_MS, Outcome, PlaceJudge, is_settled
from .records import Records, read_feed, read_queries
from .rules import Subject, events_by_place, jams_of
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
        for check in CHECKS.keys() - self._not_called_on():
            self.expect("run", self.tried[check] > 0, "the history has no case of", check)

    def _not_called_on(self) -> set[str]:
        script = self.run["script"]
        return {
            *(() if self._fleet.is_tolerant else ["tolerant"]),
            *(["prompt"] if script.startswith("revoke") else ()),  # Two machines are out.
            *(() if script == "keys" else ["revoked"]),
            *(() if script in ("faults", "retention", "upgrade") else ["copies"]),
            *(() if script == "faults" else ["progress"]),
        }

    def _file(self, name: str) -> Path:
        path = self._history / f"{name}.jsonl"
        self.expect("run", path.exists() and path.stat().st_size > 0, "nothing in", path.name)
        return path

    def _lines(self, name: str) -> Iterator[Json]:
        path = self._file(name)
        return json_lines(path) if path.exists() else iter(())

    def _check_run(self, outcomes: dict[Subject, Outcome]) -> None:
        self.expect("run", not self.run["errors"], self.run["errors"])
        load = range(min(map(min, filter(None, self._acked.values()))), self._fleet.ends)
        for fault in self.run["faults"]:
            self.expect("run", fault["from"] in load, "not under load:", fault)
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
            if fault["kind"] != "pause" or len(fault["nodes"]) != 2:
                continue
            for name, agent in self._fleet.agents.items():
                times = agent.log.times
                during = slice(bisect_right(times, fault["from"]), bisect_left(times, fault["to"]))
                if acked := self._acked[name][during]:
                    first = min(acked)
                    self.expect("copies", first >= fault["to"], name, first, cases=len(acked))

    def _check_evidence(self) -> None:
        logs, expired = read_logs(self._file("evidence"))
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
        self.expect("stored", shown == sorted(shown), name, "has events out of order")
        for run in expired:
            self.expect("stored", self.run["script"] == "retention", "with no retention:", run)
            named = [r for r in self._named[name] if r[0] <= run["last"] and run["first"] <= r[1]]
            self.expect("stored", not named, run, "though Violations name", named)
            shown += range(run["first"], run["last"] + 1)
        return sorted(shown)

    def _check_verdicts(self) -> dict[Subject, Outcome]:
        fleet = self._fleet
        events, jams = events_by_place(fleet), jams_of(fleet)
        feeds = {name: read_feed(self._file(f"feed-{name}")) for name in FEEDS}
        polls, finals = self._read_polls(), self._read_finals()

        def judge_place(subject: Subject) -> Outcome:
            rule = fleet.rules[subject[0]]
            place = rule.places[subject[1]]
            judge = PlaceJudge(fleet, rule, place, events[subject], jams, self._acked)
            return judge.judge(
                {name: feed.of(subject) for name, feed in feeds.items()},
                [poll | {"lines": poll["lines"].of(subject)} for poll in polls],
                [final | {"lines": final["lines"].of(subject)} for final in finals],
            )

        subjects = [(rule.name, place) for rule in fleet.rules.values() for place in rule.places]
        subjects.sort(key=lambda subject: -sum(map(len, events[subject].values())))
        outcomes = dict(zip(subjects, in_parallel(judge_place, subjects), strict=True))
        for outcome in outcomes.values():
            self.add(outcome.tally)
        for records in *feeds.values(), *(query["lines"] for query in polls + finals):
            for subject in records.packed.keys() - outcomes.keys():
                answers = {record["answer"] for record in records.of(subject)}
                is_right = subject[0] in ("limits", GUARD_RULE) and "violation" not in answers
                self.expect("right", is_right, "no such place, or an honest agent:", subject)
        for revocation in self.run["revocations"]:
            guarded = GUARD_RULE, revocation["place"]
            told = [record for feed in feeds.values() for record in feed.of(guarded)]
            for query in polls + finals:
                told += [r | {"shown": query["shown"]} for r in query["lines"].of(guarded)]
            self._check_revocation(revocation, told)
        return outcomes

    def _check_revocation(self, revocation: Json, records: list[Json]) -> None:
        """Until `renewed`, only the revoked key had signed the windows that end after `revoked`."""
        shown = [
            record["shown"]
            for record in records
            if record["answer"] == "clear" and epoch_ms(record["to"]) > revocation["revoked"]
        ]
        place, restarted = revocation["place"], revocation.get("restarted", NEVER)
        self.expect("revoked", bool(shown), place, "is never Clear by the new key")
        first = min(shown, default=NEVER)
        self.expect("revoked", first >= revocation["renewed"], place, "is Clear at", first)
        let_in = [called for called in revocation["welcomed"] if called >= restarted]
        self.expect("revoked", not let_in, "the old key of", place, "was let in at", let_in)

    def _read_polls(self) -> list[Json]:
        polls = read_queries(self._file("polls"))
        for poll in polls:
            self.expect("run", poll["exit"] in (0, 4), "verdicts exited", poll["exit"])
        return [poll for poll in polls if poll["lines"].packed or poll["exit"] != 4]

    def _read_finals(self) -> list[Json]:
        finals = []
        for final in self._lines("final"):
            self.expect("right", final["exit"] == 0, "the last query exited", final["exit"])
            for record in final["lines"]:
                is_over = is_settled(record) and record["evidence"] != "incomplete"
                self.expect("right", is_over, "at the end:", record)
                for run in record.get("events", ()):
                    self._named[run["agent"]].add((run["first"], run["last"]))
            finals.append(final | {"lines": Records(final["lines"])})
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
        """In a small fleet, jams can forbid every Clear. Such a fault is no case."""
        length = self._fleet.window
        for fault in self.run["faults"]:
            if len(fault["nodes"]) == 1 and fault["to"] - fault["from"] > length:
                shown = [
                    outcome.fed.get(window, NEVER)
                    for outcome in outcomes.values()
                    for window, back in outcome.blocked_until.items()
                    if fault["from"] <= window + length <= fault["to"]
                    and window not in outcome.broken
                    and back <= fault["to"]
                ]
                if shown:
                    self.expect("progress", min(shown) <= fault["to"], "no Clear during", fault)
