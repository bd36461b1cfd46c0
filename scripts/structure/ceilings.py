"""Measures the product's structure, and holds it against the ceilings that were last recorded."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

from .java import IMPORT, PACKAGE_INFO, Source, cycles, read_sources, words_of

CEILINGS = "scripts/structure/ceilings.txt"
MOST_FILES = 30
MOST_LINES = 600

# The top-level folders on the path of an event.
STAGES = ("rules", "agent", "evidence", "summary", "decide", "shard", "control", "operator")
REGIONAL_PACKAGE = re.compile(r"\bregions?\b")
REGIONAL_QUESTION = re.compile(
    r"\b(?:is(?:Slice|Foreign|Guest|Regional|Delegate|Summed|StandIn|Abroad)\w*|hasGuests|hasBorders)\b"
)
RELEASE = re.compile(r"(?<![\d.])0\.\d+\.0(?!\.?\d)")

# Each with the word to use. Some have an everyday meaning too, which counts as well.
RETIRED_WORDS = {
    "spell": "gap",
    "lift": "gap closure",
    "weighing": "gap effect",
    "stint": "serving period",
    "tether": "range limit",
    "excuse": "exemption",
    "excursion": "out-of-bounds event",
    "trespass": "out-of-bounds doubt",
    "intrusion": "out-of-bounds area",
    "cargo": "payload",
    "correspondent": "remote leader",
    "atlas": "region map",
    "descent": "split record",
    "secession": "split territory",
    "recall": "archive read",
    "recollection": "handover data",
    "hindsight": "later orders",
    "pulse": "progress token",
    "headway": "progress",
    "loan": "state copy",
}

Counts = Counter[str]


@dataclass(frozen=True)
class Check:
    """Whatever `measure` counts and the ceilings do not list has a ceiling of `free`.

    A check that `is_list` counts pairs of packages once each, and lists them by the first.
    """

    name: str
    advice: str
    measure: Callable[[list[Source]], Counts]
    free: int = 0
    is_list: bool = False


def _uses(sources: list[Source]) -> dict[str, set[str]]:
    uses: dict[str, set[str]] = defaultdict(set)
    for source in sources:
        uses[source.package] |= {package for package, _ in source.named} - {source.package}
    return uses


def _imports(sources: list[Source]) -> Counts:
    return Counter(f"{user} {other}" for user, used in _uses(sources).items() for other in used)


def _cycles(sources: list[Source]) -> Counts:
    uses = _uses(sources)
    return Counter(
        f"{user} {other}"
        for cycle in cycles(uses)
        for user in cycle
        for other in uses[user] & {*cycle}
    )


def _regional_imports(sources: list[Source]) -> Counts:
    return Counter(
        f"{source.package} {name}"
        for source in sources
        if source.folder in STAGES and not REGIONAL_PACKAGE.search(source.package)
        for package, name in source.named
        if REGIONAL_PACKAGE.search(package)
    )


def _module(source: Source) -> str:
    return source.package.partition(".")[0]


def _regional_questions(sources: list[Source]) -> Counts:
    return Counter(
        _module(source)
        for source in sources
        if _module(source) != "regions"
        for _ in REGIONAL_QUESTION.finditer(source.code)
    )


def _files(sources: list[Source]) -> Counts:
    return Counter(source.package for source in sources if source.name != PACKAGE_INFO)


def _lines(sources: list[Source]) -> Counts:
    return Counter({source.name: source.text.count("\n") for source in sources})


def _retired_words(sources: list[Source]) -> Counts:
    """In names and comments. Strings are left out, since files and messages keep their words."""
    found = (
        word.lower().removesuffix("s") if word.lower() not in RETIRED_WORDS else word.lower()
        for source in sources
        for word in words_of(IMPORT.sub("", source.code) + source.comments)
    )
    return Counter(word for word in found if word in RETIRED_WORDS)


def _old_releases(sources: list[Source]) -> Counts:
    return Counter(
        _module(source)
        for source in sources
        if _module(source) != "migration" and source.name not in ("Release", "FormatChange")
        for _ in RELEASE.finditer(source.text)
    )


CHECKS = (
    Check(
        "cycles",
        "The first package imports the second, which imports it in turn, directly or not.",
        _cycles,
        is_list=True,
    ),
    Check("files in a package", "Split the package by meaning.", _files, MOST_FILES),
    Check("lines in a file", "Split the class by its jobs.", _lines, MOST_LINES),
    Check(
        "regional questions",
        "A module asks isSlice, isForeign, isGuest or the like. That belongs in regions.",
        _regional_questions,
    ),
    Check(
        "regional imports",
        "Files of a stage's package import that regional class. Regions are to call the stages.",
        _regional_imports,
    ),
    Check(
        "retired words",
        f"RETIRED_WORDS in {Path(__file__).name} has the word to use.",
        _retired_words,
    ),
    Check(
        "old releases",
        "A module names a release. Only migration and the list of formats may.",
        _old_releases,
    ),
    Check(
        "imports",
        "The first package imports the second. If the design wants that, list it.",
        _imports,
        is_list=True,
    ),
)


def _measured(root: Path) -> Iterator[tuple[Check, Counts]]:
    product = [source for source in read_sources(root) if source.is_product]
    assert product, "no sources were found"
    for check in CHECKS:
        yield check, Counter({k: n for k, n in check.measure(product).items() if n > check.free})


def record(root: Path) -> None:
    lines = ["# What scripts/structure/check allows. The counts may only fall.\n"]
    for check, counts in _measured(root):
        lines.append(f"\n[{check.name}]\n# {check.advice}\n")
        if check.is_list:
            pairs = sorted(key.split() for key in counts)
            for user, own in groupby(pairs, key=lambda pair: pair[0]):
                lines.append(f"{user}: {' '.join(other for _, other in own)}\n")
        else:
            lines += [f"{key} = {count}\n" for key, count in sorted(counts.items())]
    (root / CEILINGS).write_text("".join(lines))


def _recorded(root: Path) -> dict[str, Counts]:
    sections: dict[str, Counts] = defaultdict(Counter)
    section: Counts = Counter()
    for line in (root / CEILINGS).read_text().splitlines():
        if line.startswith("["):
            section = sections[line.strip("[]")]
        elif counted := re.fullmatch(r"(\w[\w. ]*) = (\d+)", line):
            section[counted[1]] = int(counted[2])
        elif listed := re.fullmatch(r"([\w.]+): (.*)", line):
            section.update(f"{listed[1]} {other}" for other in listed[2].split())
        elif line and not line.startswith("#"):
            raise ValueError(f"{CEILINGS} has a line that is no count and no list: {line}")
    return sections


def excesses(root: Path) -> list[str]:
    """Says what is above its ceiling."""
    recorded = _recorded(root)
    return [
        f"[{check.name}] {key}: {count}, where {ceiling} may be. {check.advice}"
        for check, counts in _measured(root)
        for key, count in sorted(counts.items())
        if count > (ceiling := max(check.free, recorded[check.name][key]))
    ]
