"""Rewrites what is neither a class, a pom nor a patch: packages' comments, scripts and pages."""

import re
import textwrap

from scripts.structure.java import PACKAGE_INFO, Source

from .placing import Placing
from .rewriting import Rewriting
from .tables import ABOUT, MEMBERS, MODULES, TEXTS, CannotMove, renamed_package

# These describe the code of their day, or build it, so only their links change.
HISTORY = ("journal/", "experiments/", "CHANGELOG.md", "scripts/freeze-release", "scripts/layout/")


def package_comments(old: list[Source], placing: Placing, rewriting: Rewriting) -> dict[str, str]:
    """The package-info.java of each package, by its path."""
    comments = {
        renamed_package(source.package): (
            source.text[: source.text.index("package jigsaw")],
            source,
        )
        for source in sorted(old, key=lambda one: one.package == renamed_package(one.package))
        if source.name == PACKAGE_INFO and not source.is_test
    }
    files = {"platform/schema/src/main/java/jigsaw/schema": "schema"} | {
        rewriting.path_of(name).rpartition("/")[0]: placing.places[name].package
        for name in placing.main
    }
    written = {}
    for folder, package in files.items():
        if package in ABOUT:
            lines = (textwrap.indent(ABOUT[package], " * ", lambda _: True)).replace(
                " * \n", " *\n"
            )
            comment, where = f"/**\n{lines}\n */\n", package
        elif package in comments:
            comment, where = comments[package][0], comments[package][1].package + "."
        else:
            raise CannotMove(
                f"Nothing says what {package} is for. Give it an `about` in [packages]."
            )
        comment = rewriting.in_comment(comment, where)
        written[f"{folder}/{PACKAGE_INFO}.java"] = f"{comment}package jigsaw.{package};\n"
    return written


def with_texts_replaced(path: str, text: str) -> str:
    """Applies the table of texts, whose patterns must each match. `path` is the new one."""
    for file, before, after in TEXTS["after"]:
        if path == file or path.endswith(f"/{file}"):
            after = after.replace("@MAY_USE@", _may_use())
            text, count = re.subn(before, after, text, flags=re.DOTALL)
            if not count:
                raise CannotMove(
                    f"{path} no longer matches '{before}'. Mend [texts] in layout.toml."
                )
    return text


def _may_use() -> str:
    return "".join(
        f"      {module.name + ':':<11}{' '.join(module.uses)}".rstrip() + "\n"
        for module in MODULES.values()
        if module.uses != ["*"] and module.name != "simhost"
    )


def rewritten(path: str, text: str, rewriting: Rewriting) -> str:
    with_paths = rewriting.with_paths
    if path.startswith(HISTORY):
        is_page = path.endswith(".md")
        return re.sub(r"\]\([^)]*\)", lambda link: with_paths(link[0]), text) if is_page else text
    if path.endswith(".patch"):
        return with_paths(text)
    if path.startswith("tests/system-tests/src/test/formats/"):
        return _with_encoders_renamed(text, rewriting)
    if path.endswith("state-fates.txt"):
        return re.sub(r"(?m)(?<=^  code: ).*", lambda line: _with_members(line[0], rewriting), text)
    text = rewriting.with_qualified_names(with_paths(text))
    if path.startswith("docs/internals/"):
        return rewriting.in_comment(text, path.removeprefix("docs/internals/"))
    if path.endswith((".md", ".txt")):
        # Users' pages keep their words, which are those of files and messages.
        return re.sub(r"\b(?:[A-Z][a-z]+){2,}\b", lambda name: rewriting.new_name(name[0]), text)
    return text


def _with_members(line: str, rewriting: Rewriting) -> str:
    def replace(found: re.Match[str]) -> str:
        owner, _, name = MEMBERS.get(found[0], {"to": found[0]})["to"].partition(".")
        return f"{rewriting.new_name(owner)}.{rewriting.member_names.get((owner, name), name)}"

    return re.sub(r"\b[A-Z]\w*\.\w+", replace, line)


def _with_encoders_renamed(text: str, rewriting: Rewriting) -> str:
    """The format guard knows an encoder by its class, as Outer$Inner. The digests stay."""

    def replace(found: re.Match[str]) -> str:
        key = found[0].replace("$", ".")
        owner, *inner = MEMBERS.get(key, {"to": key})["to"].split(".")
        parts = [rewriting.member_names.get((owner, name), name) for name in inner]
        return "$".join([rewriting.new_name(owner), *parts])

    return re.sub(r"(?m)^[A-Z][\w$]*(?==)", replace, text)
