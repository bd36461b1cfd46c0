"""Moves the static members that the table lists. The code compiles before and after."""

import re
from collections.abc import Iterator
from dataclasses import dataclass

from scripts.structure.java import Source

from .classes import Classes, imports_of, used_bare, with_imports
from .tables import MEMBERS, TEXTS, CannotMove

STATIC_MEMBER = re.compile(
    r"^  (?:(?:public|private) )?(?:(?:record|enum|interface) (\w+)"
    r"|(?:static [^=(;{]*?|\w+ (?=[A-Z_]+ =))(\w+)\s*[=({])",
    re.MULTILINE,
)
COMMENT_ABOVE = re.compile(r"(?:^  /\*\*(?:(?!\*/).)*\*/\n)?(?:^  @[^\n]*\n)*\Z", re.M | re.S)


@dataclass(frozen=True)
class Member:
    """`start` is that of its comment, and `head` that of its declaration."""

    name: str
    start: int
    head: int
    end: int
    is_method: bool


def with_members_moved(classes: Classes) -> Classes:
    moved = dict(classes)
    for name, before, after in TEXTS["java"]:
        if name not in moved or before not in moved[name].text:
            raise CannotMove(f"{name} no longer holds '{before}'. Mend [texts] in layout.toml.")
        moved[name] = Source(moved[name].path, moved[name].text.replace(before, after))
    for old, row in MEMBERS.items():
        _move(moved, old, row["to"], row.get("about"))
    return moved


def _move(classes: Classes, old: str, new: str, about: str | None) -> None:
    owner, name = old.split(".")
    target, _, new_name = new.partition(".")
    members = list(_static_members(classes[owner])) if owner in classes else []
    if not any(member.name == name for member in members):
        raise CannotMove(f"There is no static {old}. Mend or delete its line in [members].")
    if target in classes and (about or not new_name):
        raise CannotMove(f"There is a class {target} now. Choose another name for {old}.")
    if target not in classes and new_name and not about:
        raise CannotMove(f"There is no class {target}. Choose another for {old} in [members].")
    source = classes[owner]
    leaving = (
        _with_those_they_use(source, members, name)
        if new_name
        else [member for member in members if member.name == name]
    )
    names = {member.name: member.name for member in leaving} | {name: new_name or target}

    rest = source.text
    for member in reversed(leaving):
        rest = rest[: member.start] + rest[member.end :]
    outside = {one: f"{target}.{other}" if new_name else target for one, other in names.items()}
    stays = _with_bare_names(Source(source.path, rest), leaving, outside)
    if not new_name:
        # Outside its old class, a record's components can be read only through their accessors.
        for variable in set(re.findall(rf"\b{target} ([a-z]\w*) =", stays.code)):
            stays = Source(
                stays.path, re.sub(rf"\b{variable}\.\w+\b(?!\()", r"\g<0>()", stays.text)
            )
    classes[owner] = stays

    path = source.path.replace(f"/{owner}.java", f"/{target}.java")
    frame = f"/** {about} */\npublic final class {target} {{\n  private {target}() {{}}\n}}\n"
    head = f"package jigsaw.{source.package};\n\n"
    home = classes.get(target, Source(path, head + frame * bool(new_name)))
    text = home.text
    for member in reversed(leaving):
        is_shared = member.name == name or f"{target}.{member.name}" in stays.text
        declaration = source.text[member.head : member.end]
        if new_name and "static " not in declaration:  # An interface's constant does not say so.
            declaration = "  static final" + declaration[1:]
        if is_shared:
            declaration = re.sub(r"^  (public |private )?", "  public ", declaration, count=1)
        part = Source(source.path, source.text[member.start : member.head] + declaration)
        text = _with_member(text, member, _with_bare_names(part, leaving, names).text, new_name)
    siblings = used_bare(Source(source.path, text), classes)
    words = set(re.findall(r"\w+", text))
    needed = imports_of(source.text) | {f"jigsaw.{classes[one].package}.{one}" for one in siblings}
    needed = {one for one in needed if one.rpartition(".")[2] in words - {target}}
    classes[target] = Source(home.path, with_imports(text, imports_of(home.text) | needed))

    for one, other in names.items():
        _redirect(classes, source, one, classes[target], other if new_name else None)


def _static_members(source: Source) -> Iterator[Member]:
    for found in STATIC_MEMBER.finditer(source.code):
        is_field = found[0].endswith("=")
        depth = 0
        for mark in re.finditer(r"[{};]", source.code[found.start() :]):
            depth += {"{": 1, "}": -1, ";": 0}[mark[0]]
            if depth == 0 and (mark[0] == ";") == is_field:
                above = COMMENT_ABOVE.search(
                    source.text, max(0, found.start() - 2000), found.start()
                )
                assert above is not None
                end = found.start() + mark.end() + 1
                is_method = found[2] is not None and found[0].endswith("(")
                yield Member(found[1] or found[2], above.start(), found.start(), end, is_method)
                break


def _bare(member: Member) -> re.Pattern[str]:
    return re.compile(rf"(?<![.\w])(?<!::){member.name}\b" + r"(?=\()" * member.is_method)


def _with_those_they_use(source: Source, members: list[Member], name: str) -> list[Member]:
    leaving = [member for member in members if member.name == name]
    for member in leaving:
        code = source.code[member.head : member.end]
        leaving.extend(one for one in members if one not in leaving and _bare(one).search(code))
    return sorted(leaving, key=lambda member: member.start)


def _with_bare_names(source: Source, members: list[Member], names: dict[str, str]) -> Source:
    text = source.text
    uses = {(*use.span(), one.name) for one in members for use in _bare(one).finditer(source.code)}
    for start, end, name in sorted(uses, reverse=True):
        text = text[:start] + names[name] + text[end:]
    for one in members:
        text = re.sub(rf"\{{@link #?{one.name}\}}", f"{{@code {names[one.name]}}}", text)
    return Source(source.path, text)


def _with_member(text: str, member: Member, part: str, new_name: str) -> str:
    """A constant goes before the other members, and a method after them."""
    if not new_name:
        return text + part
    if member.is_method:
        return text[: text.rindex("}")] + "\n" + part + "}\n"
    opening = re.search(r"^(?:public |final )*(?:class|record) [^{]*\{\n", text, re.MULTILINE)
    assert opening is not None
    return text[: opening.end()] + part + "\n" + text[opening.end() :]


def _redirect(classes: Classes, owner: Source, old: str, target: Source, new: str | None) -> None:
    """Rewrites the uses of `owner.old`. With no `new`, the member has become the class itself."""
    old_import = f"jigsaw.{owner.package}.{owner.name}.{old}"
    target_import = f"jigsaw.{target.package}.{target.name}"
    use = re.compile(rf"{owner.name}(?<![.\w]{owner.name})(\s*\.|::|#){old}\b")
    for name, user in classes.items():
        if old not in user.text or owner.name not in user.text:
            continue
        text = use.sub(rf"{target.name}\1{new}" if new else target.name, user.text)
        if text == user.text and name != owner.name and not _names_bare(user, owner, old):
            continue
        imports = imports_of(text)
        if _names_bare(user, owner, old):
            imports -= {old_import, f"static {old_import}"}
            bare = Member(old, 0, 0, 0, is_method=old[0].islower())
            full = f"{target.name}.{new}" if new else target.name
            text = _with_bare_names(
                Source(user.path, with_imports(text, imports)), [bare], {old: full}
            ).text
        wanted = {target_import} if user.package != target.package else set()
        classes[name] = Source(user.path, with_imports(text, imports | wanted))


def _names_bare(user: Source, owner: Source, member: str) -> bool:
    """Whether it imports or inherits that member."""
    return f".{owner.name}.{member};" in user.text or f" implements {owner.name} " in user.text
