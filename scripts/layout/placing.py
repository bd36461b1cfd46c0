"""Chooses each class's new package and module, from the tables and from what uses what."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import cached_property

from scripts.structure.java import cycles, reachable

from .classes import Classes, used
from .tables import DOCUMENTED, HEIRS, LISTED, MODULES, RANK, CannotMove, renamed_package, say

MOST_FILES = 30


@dataclass(frozen=True)
class Place:
    module: str
    package: str


class Placing:
    """`places` is the result. `known` names the classes that the tables were written for."""

    def __init__(self, classes: Classes, known: set[str]) -> None:
        self.classes = classes
        self.uses = {name: used(source, classes) for name, source in classes.items()}
        self.main = [name for name, source in classes.items() if not source.is_test]
        self.places = {
            name: self._place(name, LISTED.get(name) or renamed_package(classes[name].package))
            for name in self.main
        }
        if gone := sorted(LISTED.keys() - classes.keys()):
            say(f"The tables list classes that have gone: {' '.join(gone)}")
        placed = known | LISTED.keys()
        new = [name for name in self.main if classes[name].is_product and name not in placed]
        self._place_by_users(new)
        self._mend()
        for package in sorted({self.places[name].package for name in new}):
            names = " ".join(name for name in new if self.places[name].package == package)
            say(f"Newer than the tables, and placed in {package}: {names}")
        self._place_tests()

    def needs_rule_types(self, name: str) -> bool:
        """The types are found at run time, so no import shows this."""
        return name in self._users_of_rule_types

    @cached_property
    def _users_of_rule_types(self) -> set[str]:
        users = defaultdict(set)
        for name, others in self.uses.items():
            for other in others:
                users[other].add(name)
        return reachable(users, "RuleTypes")

    def _place_by_users(self, new: list[str]) -> None:
        """Each goes to the lowest part of its old package that uses it."""
        graph = defaultdict(set)
        for (user, other), uses in self._links().items():
            if any(name not in new and used not in new for name, used in uses):
                graph[user].add(other)
        waiting = list(new)
        while waiting:
            # Users come first, so that a helper follows the new class that it helps.
            name = min(waiting, key=lambda one: sum(one in self.uses[user] for user in waiting))
            waiting.remove(name)
            parts = {
                self.places[user].package
                for user in self.main
                if name in self.uses[user]
                and user not in waiting
                and self.classes[user].package == self.classes[name].package
            }
            if parts:
                lowest = min(parts, key=lambda part: (len(reachable(graph, part)), part))
                self.places[name] = self._place(name, lowest)

    def _place(self, name: str, package: str) -> Place:
        source = self.classes[name]
        if source.folder not in HEIRS:
            raise CannotMove(f"The module {source.folder} is new. Add it to [modules].")
        if not source.is_product:
            return Place(HEIRS[source.folder].name, package)
        module = package.partition(".")[0]
        if module not in MODULES:
            raise CannotMove(f"The package {source.package} is new. Add it to [renamed].")
        return Place(module, package)

    def _forbidden(self) -> list[tuple[str, str]]:
        return [
            (name, other)
            for name in self.main
            for other in sorted(self.uses[name])
            if not MODULES[self.places[name].module].may_use(self.places[other].module)
        ]

    def _links(self) -> dict[tuple[str, str], list[tuple[str, str]]]:
        """For each pair of packages, the uses of one by the other."""
        links = defaultdict(list)
        for name in self.main:
            for other in sorted(self.uses[name]):
                pair = self.places[name].package, self.places[other].package
                if pair[0] != pair[1]:
                    links[pair].append((name, other))
        return links

    def _thinnest_links(self) -> list[list[tuple[str, str]]]:
        """Links without which the packages would form no cycle."""
        links = self._links()
        thinnest = []
        while True:
            graph = defaultdict(set)
            for user, other in links:
                graph[user].add(other)
            tied = [pair for cycle in cycles(graph) for pair in links if set(pair) <= set(cycle)]
            if not tied:
                break
            pair = min(tied, key=lambda one: (len(links[one]), one))
            thinnest.append((pair, links.pop(pair)))
        needed = []
        for (user, other), uses in reversed(thinnest):
            if user in reachable(graph, other):
                needed.append(uses)
            else:
                graph[user].add(other)
        return needed

    def _faults(self) -> tuple[list[tuple[str, str]], list[tuple[str, str]]]:
        return self._forbidden(), [use for link in self._thinnest_links() for use in link]

    def _mend(self) -> None:
        """Moves one class at a time while that lessens the faults, which newer code may bring."""
        while self._move_one():
            pass
        forbidden, tying = self._faults()
        if forbidden:
            uses = "\n".join(
                f"  {name} ({self.places[name].package})"
                f" uses {other} ({self.places[other].package})"
                for name, other in forbidden
            )
            raise CannotMove(
                f"These uses cross modules in a way that layout.toml does not allow:\n{uses}\n"
                "List one of each pair under another package, move the static member that it needs"
                " in [members], or add an earlier module to `uses`."
            )
        for name, other in tying:
            say(f"A cycle of packages remains, since {name} uses {other}.")
        sizes = Counter(self.places[n].package for n in self.main if self.classes[n].is_product)
        for package, size in sorted(sizes.items()):
            if size > MOST_FILES:
                say(f"The package {package} keeps {size} files.")

    def _move_one(self) -> bool:
        forbidden, tying = self._faults()
        least = len(forbidden), len(tying)
        best = None
        suspects = {name for use in forbidden + tying for name in use} - DOCUMENTED
        # Of equally good moves the first wins, so a class that no table lists gives way first.
        for name in sorted(suspects, key=lambda one: (one in LISTED, one)):
            if not self.classes[name].is_product:
                continue
            before = self.places[name]
            users = {one for one in self.main if name in self.uses[one]}
            near = Counter(
                self.places[one].package
                for one in sorted(users | self.uses[name])
                if self.classes[one].is_product
                and (one in users or self.classes[one].package == self.classes[name].package)
            )
            for package, _ in near.most_common():
                self.places[name] = self._place(name, package)
                if len(self._forbidden()) <= least[0]:
                    forbidden, tying = self._faults()
                    if (len(forbidden), len(tying)) < least:
                        least, best = (len(forbidden), len(tying)), (name, self.places[name])
            self.places[name] = before
        if best:
            name, place = best
            say(
                f"{name} goes to {place.package}, not {self.places[name].package}, to fit its uses."
            )
            self.places[name] = place
        return best is not None

    def _place_tests(self) -> None:
        """A test goes beside what it tests, or to the first module that has all that it needs."""
        tests = [name for name, source in self.classes.items() if source.is_test]
        for name in tests:
            self.places[name] = self._beside_its_subject(name)
        for name in tests:
            needs = {self.places[one].module for one in reachable(self.uses, name) | {name}}
            if self.needs_rule_types(name):
                needs.add("rules")
            self.places[name] = Place(max(needs, key=RANK.__getitem__), self.places[name].package)

    def _beside_its_subject(self, name: str) -> Place:
        source = self.classes[name]
        default = renamed_package(source.package)
        if source.folder.startswith(("tests/", "benchmarks/")):
            return Place(HEIRS[source.folder].name, default)
        subject = self.classes.get(name.removesuffix("Test"))
        if name in LISTED:
            return Place(LISTED[name].partition(".")[0], LISTED[name])
        if subject and not subject.is_test and subject.package == source.package:
            return self.places[subject.name]
        siblings = Counter(
            self.places[one].package
            for one in sorted(self.uses[name])
            if not self.classes[one].is_test and self.classes[one].package == source.package
        )
        package = default if default in siblings or not siblings else siblings.most_common()[0][0]
        return Place(package.partition(".")[0], package)
