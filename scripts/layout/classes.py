"""The project's classes, and which uses which."""

import re
from collections.abc import Iterable

from scripts.structure.java import IMPORT, PACKAGE, PACKAGE_INFO, Source

Classes = dict[str, Source]


def by_name(sources: Iterable[Source]) -> Classes:
    return {source.name: source for source in sources if source.name != PACKAGE_INFO}


def used_bare(source: Source, classes: Classes) -> set[str]:
    """The classes that its code names without their package."""
    body = IMPORT.sub("", source.code)
    imported = {name.rpartition(".")[2]: name for _, name in IMPORT.findall(source.text)}
    declared = set(re.findall(r"\b(?:class|record|enum|interface) (\w+)", body))
    return {
        name
        for name in set(re.findall(r"(?<![.\w])[A-Z]\w*", body)) - declared
        if name in classes
        and imported.get(name, f"jigsaw.{source.package}.{name}")
        == f"jigsaw.{classes[name].package}.{name}"
    }


def used(source: Source, classes: Classes) -> set[str]:
    """All classes that it needs to compile. An import that only a comment uses is not needed."""
    body = Source(source.path, IMPORT.sub("", source.code))
    words = set(re.findall(r"\w+", body.text))
    live = (name for _, name in IMPORT.findall(source.text) if name.rpartition(".")[2] in words)
    named = body.named | Source(source.path, " ".join(live)).named
    return used_bare(source, classes) | {
        name for package, name in named if name in classes and classes[name].package == package
    } - {source.name}


def imports_of(text: str) -> set[str]:
    """Each without "import" and the semicolon."""
    return {static + name for static, name in IMPORT.findall(text)}


def with_imports(text: str, imports: Iterable[str]) -> str:
    """The text with exactly these imports, in the formatter's order."""
    static = sorted(one for one in set(imports) if one.startswith("static "))
    plain = sorted(set(imports) - set(static))
    block = "".join(
        "\n" + "".join(f"import {one};\n" for one in group) for group in (static, plain) if group
    )
    text = IMPORT.sub("", text)
    package = PACKAGE.search(text)
    assert package is not None
    return text[: package.end()] + block + "\n" + text[package.end() :].lstrip("\n")
