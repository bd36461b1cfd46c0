"""Reads what the structure's checks need from Java's source text.

No compiler is needed, because google-java-format has laid out every file, and no two classes of
the project share a name.
"""

import re
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

COMMENT_OR_LITERAL = re.compile(
    r'(?P<comment>//[^\n]*|/\*.*?\*/)|"""(?:\\.|[^\\])*?"""|"(?:\\.|[^"\\])*"|\'(?:\\.|[^\'\\])*\'',
    re.DOTALL,
)
QUALIFIED_NAME = re.compile(r"\bjigsaw\.((?:[a-z]+\.)+)([A-Z]\w*)")
IMPORT = re.compile(r"^import (static )?([\w.]+);\n", re.MULTILINE)
PACKAGE = re.compile(r"^package jigsaw\.([\w.]+);\n", re.MULTILINE)
PACKAGE_INFO = "package-info"

# The folders whose Java is not shipped, or only judges what is.
NOT_PRODUCT = ("tests/", "benchmarks/")


@dataclass(frozen=True)
class Source:
    """One Java file. Its package is given without the leading "jigsaw."."""

    path: str
    text: str

    @property
    def name(self) -> str:
        return self.path.rpartition("/")[2].removesuffix(".java")

    @property
    def folder(self) -> str:
        """The folder of its Maven module."""
        return self.path.partition("/src/")[0]

    @property
    def is_test(self) -> bool:
        return "/src/test/" in self.path

    @property
    def is_product(self) -> bool:
        return not self.is_test and not self.path.startswith(NOT_PRODUCT)

    @cached_property
    def package(self) -> str:
        return self.path.partition("/java/jigsaw/")[2].rpartition("/")[0].replace("/", ".")

    @cached_property
    def code(self) -> str:
        """The text with blanks for its comments and literals, so that offsets stay the same."""
        return COMMENT_OR_LITERAL.sub(lambda found: " " * len(found[0]), self.text)

    @cached_property
    def comments(self) -> str:
        return "\n".join(found["comment"] or "" for found in COMMENT_OR_LITERAL.finditer(self.text))

    @cached_property
    def named(self) -> set[tuple[str, str]]:
        """The package and name of each class that it imports, or names in full."""
        return {(package[:-1], name) for package, name in QUALIFIED_NAME.findall(self.code)}


def read_sources(root: Path) -> Iterator[Source]:
    """The Java files of all Maven modules."""
    for folder in re.findall(r"<module>(.*)</module>", (root / "pom.xml").read_text()):
        for file in sorted((root / folder).glob("src/*/java/**/*.java")):
            yield Source(file.relative_to(root).as_posix(), file.read_text())


def words_of(identifier: str) -> list[str]:
    return re.findall(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+", identifier)


def reachable(uses: Mapping[str, Set[str]], start: str) -> set[str]:
    """All that `start` uses, directly or not."""
    found: set[str] = set()
    waiting = [start]
    while waiting:
        new = uses.get(waiting.pop(), frozenset()) - found
        found |= new
        waiting.extend(new)
    return found


def cycles(uses: Mapping[str, Set[str]]) -> list[list[str]]:
    """The groups whose members all use each other, directly or not."""
    reach = {one: reachable(uses, one) for one in uses}
    groups = {
        frozenset(other for other in reached if one in reach.get(other, ()))
        for one, reached in reach.items()
    }
    return sorted(sorted(group) for group in groups if len(group) > 1)
