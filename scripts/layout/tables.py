"""The tables of layout.toml."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).parent
_TABLES = tomllib.loads((HERE / "layout.toml").read_text())


class CannotMove(Exception):
    """The tables do not fit the code. The message says what to change."""


@dataclass(frozen=True)
class Module:
    name: str
    folder: str
    was: list[str]
    uses: list[str]
    description: str | None

    def may_use(self, other: str) -> bool:
        return other == self.name or other in self.uses or self.uses == ["*"]


MODULES = {
    name: Module(
        name, row["folder"], row.get("was", []), row["uses"].split(), row.get("description")
    )
    for name, row in _TABLES["modules"].items()
}
RANK = {name: rank for rank, name in enumerate(MODULES)}
HEIRS = {folder: module for module in MODULES.values() for folder in module.was}
WRITTEN_FOR: str = _TABLES["written_for"]
DOCUMENTED: set[str] = set(_TABLES["documented"].split())
PATHS: dict[str, str] = _TABLES["paths"]
MEMBERS: dict[str, dict[str, str]] = _TABLES["members"]
RENAMED: dict[str, str] = _TABLES["renamed"]
ABOUT: dict[str, str] = {
    package: row["about"] for package, row in _TABLES["packages"].items() if "about" in row
}
LISTED: dict[str, str] = {
    name: package
    for package, row in _TABLES["packages"].items()
    for name in row.get("classes", "").split()
}
TEXTS: dict[str, list[list[str]]] = _TABLES["texts"]


def renamed_package(old: str) -> str:
    """Where a class of that package goes if no table lists it."""
    for prefix in sorted(RENAMED, key=len, reverse=True):
        if old == prefix or old.startswith(prefix + "."):
            return RENAMED[prefix] + old.removeprefix(prefix)
    return old


def say(note: str) -> None:
    """Tells of a choice that the tables left open."""
    print(f"  {note}", flush=True)
