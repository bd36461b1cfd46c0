"""Replaces private words by plain ones, in names and in prose, by the tables of words.toml."""

import re
import tomllib
from collections import defaultdict
from functools import cache

from scripts.structure.java import words_of

from .analysis import Analysis, Symbol
from .classes import Classes
from .tables import DOCUMENTED, HERE, say

_TABLES = tomllib.loads((HERE / "words.toml").read_text())
_NAMES: dict[str, str] = _TABLES["names"]
_STORED_BY_NAME = set(_TABLES["stored_by_name"].split())


@cache
def _words(where: str, use: str) -> dict[str, str]:
    return {
        old: new
        for row in _TABLES["words"]
        if re.search(row["where"], where)
        for old, new in (row.get("both", {}) | row.get(use, {})).items()
    }


def name_pattern() -> str:
    """Matches at least all names that may change."""
    words = {old for row in _TABLES["words"] for old in row.get("both", {}) | row.get("names", {})}
    whole = {name.rpartition(".")[2].removesuffix("()") for name in _NAMES}
    return "(?i)" + "|".join(sorted(words | whole))


def _article(before: str) -> str:
    return "an" if before[0] in "aeiou" else "a"


def _in_name(name: str, words: dict[str, str], choice: int) -> str:
    old = [word.lower() for word in words_of(name)]
    if not words.keys() & set(old):
        return name
    parts = re.findall(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+|[^A-Za-z]", name)
    for i, part in enumerate(parts):
        if part.lower() not in words:
            continue
        new = words[part.lower()].split("|")[choice].split()
        if name.isupper():
            parts[i] = "_".join(new).upper()
        else:
            parts[i] = _like(part, new[0]) + "".join(word.capitalize() for word in new[1:])
        article = i - 2 if name.isupper() else i - 1
        if article >= 0 and parts[article].lower() in ("a", "an"):
            changed = _like(parts[article], _article(new[0]))
            parts[article] = changed.upper() if name.isupper() else changed
    return "".join(parts)


def _like(old: str, new: str) -> str:
    return new[0].upper() + new[1:] if old.lstrip("*")[0].isupper() else new


def new_names(analysis: Analysis, classes: Classes) -> dict[Symbol, str]:
    """A name that would meet another in its file keeps its word, so that none can hide another."""
    taken: dict[tuple[str, str], set[str]] = defaultdict(set)
    renamed = {}
    symbols = {symbol for file in analysis.names.values() for symbol in file.values()}
    for symbol in sorted(symbols, key=lambda one: (one.owner, one.kind, one.name)):
        owner = classes[symbol.owner]
        key = symbol.name + "()" * (symbol.kind == "method")
        words = _words(f"{owner.package}.{owner.name}", "names")
        whole = _NAMES.get(f"{owner.name}.{key}") or _NAMES.get(key)
        choices = [whole] if whole else [_in_name(symbol.name, words, i) for i in (0, -1)]
        is_kept = symbol.name in DOCUMENTED or (
            owner.name in _STORED_BY_NAME
            and re.search(rf"record \w+\([^{{]*\b{symbol.name}\s*[,)]", owner.code)
        )
        if choices[0] == symbol.name or is_kept:
            continue
        call = r"(?=\()" if symbol.kind == "method" else r"(?!\()"
        free = [
            new
            for new in choices
            if new not in taken[owner.name, symbol.kind]
            and not re.search(rf"(?<![.\w]){new}\b{call}", owner.code)
            and not (symbol.name == owner.name and new in classes)
        ]
        if free:
            renamed[symbol] = free[0]
            taken[owner.name, symbol.kind].add(free[0])
        else:
            say(f"{owner.name}.{key} keeps its name, since {choices[0]} is taken.")
    return renamed


def in_prose(text: str, where: str, names: dict[str, str]) -> str:
    """Rewrites a comment or a page. `names` are the new names of what it may refer to."""
    words = _words(where, "prose")
    between = r"(?:\s+(?:\*|//)(?=\s))?\s+"
    phrases = "|".join(
        between.join(map(re.escape, phrase.split()))
        for phrase in sorted(words, key=len, reverse=True)
    )
    code = r"\{@(?:code|value)[^}]*\}|\{@link(?:plain)?[\s*]+[^\s}]+|@param \w+|`[^`]*`|\]\([^)]*\)"
    pattern = (
        rf"(?P<code>{code})|(?P<name>\b[A-Za-z][a-z]+[A-Z]\w*)"
        rf"|(?i:(?:\b(?P<article>an?)(?P<space>{between}\*?))?(?<![\w-])(?P<word>{phrases})(?![\w-]))"
    )

    def replace(found: re.Match[str]) -> str:
        if not found["word"]:
            return re.sub(r"\w+", lambda word: names.get(word[0], word[0]), found[0])
        phrase = re.sub(between, " ", found["word"].lower())
        if words[phrase] == phrase:
            return found[0]
        new = _like(found["word"], words[phrase].partition("|")[0])
        if not found["article"]:
            return new
        return _like(found["article"], _article(new.lower())) + found["space"] + new

    return re.sub(pattern, replace, text)
