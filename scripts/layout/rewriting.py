"""Rewrites one Java file for its new place: its names, its access, its imports and its comments."""

import difflib
import posixpath
import re
from collections import defaultdict
from itertools import accumulate

from scripts.structure.java import COMMENT_OR_LITERAL, PACKAGE, Source

from .analysis import Analysis
from .classes import Classes, imports_of, used_bare, with_imports
from .placing import Placing
from .tables import HEIRS, MEMBERS, MODULES, PATHS, renamed_package
from .words import in_prose, new_names

# What replaces the text from one position to another.
Edits = dict[tuple[int, int], str]

ANNOTATIONS = re.compile(r"(?:@(?!Nullable)\w+\b(?:\([^)]*\))?\s+)*(protected )?")
OLD_PATH = re.compile(rf"(?<![\w-])(?<!\w/)(?:{'|'.join(HEIRS)})\b(?:/[\w.-]*\w)*")
MOVED_MEMBER = re.compile(rf"\b(?:{'|'.join(map(re.escape, MEMBERS))})\b")
LINK = re.compile(r"\{@link(?:plain)?[\s*]+([A-Z]\w*)([^\s(}]*(?:\([^)]*\))?)[\s*]*([^}]*)\}")
ONLY_TAGS = re.compile(r"/\*\*[\s*]*(@(?:(?!\*/).)*)\*/(?=\s*(?:@\w+\s+)*([^\n]*))", re.DOTALL)


def _with_summaries(text: str, before: str) -> str:
    """Error Prone wants a public comment to begin with a sentence, so bare tags become one."""
    opens_interface = text.count("public interface") > before.count("public interface")

    def replace(comment: re.Match[str]) -> str:
        is_constructor = re.match(r"(public )?[A-Z]\w*\(", comment[2])
        if is_constructor or not (comment[2].startswith("public ") or opens_interface):
            return comment[0]
        tags = re.split(r"\s(?=@[a-z]+ )", re.sub(r"\s*\n\s*\*?\s*", " ", comment[1]).strip())
        words = " ".join(tag.rstrip(".") + "." for tag in tags)
        words = re.sub(r"@param (\S+)", r"{@code \1}", words).replace("@return ", "Returns ")
        return "/** " + re.sub(r"@throws (\S+)", r"Throws {@code \1}", words) + " */"

    return ONLY_TAGS.sub(replace, text)


class Rewriting:
    def __init__(self, classes: Classes, placing: Placing, analysis: Analysis) -> None:
        self.classes = classes
        self.places = placing.places
        self.edits: dict[str, Edits] = defaultdict(dict)
        self.names_in: dict[str, dict[str, str]] = defaultdict(dict)
        renamed = new_names(analysis, classes)
        outcomes = defaultdict(set)
        for file, symbols in analysis.names.items():
            for position, symbol in symbols.items():
                outcomes[symbol.name].add(renamed.get(symbol, symbol.name))
                if symbol in renamed:
                    self.edits[file][position, position + len(symbol.name)] = renamed[symbol]
                    if symbol.kind != "method" or symbol.name not in self.names_in[file]:
                        self.names_in[file][symbol.name] = renamed[symbol]
        self.class_names = {one.name: new for one, new in renamed.items() if one.name == one.owner}
        self._old_names = {new: old for old, new in self.class_names.items()}
        self.member_names = {(one.owner, one.name): new for one, new in renamed.items()}
        # The names that can be replaced where nothing says what they refer to.
        self.names = {
            old: next(iter(new))
            for old, new in outcomes.items()
            if len(new) == 1 and old not in new
        } | self.class_names
        self.opened = self._open(analysis)
        self.paths = {source.path: self.path_of(name) for name, source in classes.items()}

    def _open(self, analysis: Analysis) -> int:
        """Makes public what another package now uses, and counts that."""
        opened = {
            declaration
            for user, declaration in analysis.uses
            if self.places[user].package != self.places[declaration[0]].package
        }
        while more := {then for first, then in analysis.follows if first in opened} - opened:
            opened |= more
        for owner, position in opened:
            head = ANNOTATIONS.match(self.classes[owner].code, position)
            assert head is not None
            self.edits[owner][head.end() - len(head[1] or ""), head.end()] = "public "
        return len(opened)

    def new_name(self, name: str) -> str:
        return self.class_names.get(name, name)

    def path_of(self, name: str) -> str:
        place = self.places[name]
        scope = "test" if self.classes[name].is_test else "main"
        package = place.package.replace(".", "/")
        folder = MODULES[place.module].folder
        return f"{folder}/src/{scope}/java/jigsaw/{package}/{self.new_name(name)}.java"

    def moved_path(self, path: str) -> str:
        """Where any file or folder of the repository goes."""
        if path in self.paths:
            return self.paths[path]
        if folder := re.fullmatch(r"(common|node)/\w+/(src/\w+/java/jigsaw)/([a-z/]+)", path):
            package = renamed_package(folder[3].replace("/", "."))
            return (
                f"{MODULES[package.split('.')[0]].folder}/{folder[2]}/{package.replace('.', '/')}"
            )
        for old, new in (PATHS | {old: heir.folder for old, heir in HEIRS.items()}).items():
            if path == old or path.startswith(old + "/"):
                return new + path.removeprefix(old)
        return path

    def with_paths(self, text: str) -> str:
        return OLD_PATH.sub(lambda found: self.moved_path(found[0]), text)

    def with_qualified_names(self, text: str) -> str:
        """Rewrites each name that begins with "jigsaw.", of a class or of a package."""

        def replace(found: re.Match[str]) -> str:
            package, name = found[1][1:], found[2]
            old_name = self._old_names.get(name, name)
            if old_name in self.classes and self.classes[old_name].package == package:
                return f"jigsaw.{self.places[old_name].package}.{self.new_name(old_name)}"
            return found[0] if name else "jigsaw." + renamed_package(package)

        return re.sub(r"\bjigsaw((?:\.[a-z]+\b)+)(?:\.([A-Z]\w*))?", replace, text)

    def rewritten(self, source: Source) -> str:
        """`source` is a class as it was analysed, or that class with a patch applied."""
        place = self.places[source.name]
        bare = used_bare(source, self.classes)
        text = source.text
        for (start, end), new in sorted(self._edits_for(source).items(), reverse=True):
            text = text[:start] + new + text[end:]

        def in_comment(comment: str) -> str:
            comment = LINK.sub(lambda link: self._link(link, bare, place.package), comment)
            return self.in_comment(comment, f"{source.package}.{source.name}", source.name)

        parts = []
        done = 0
        for found in COMMENT_OR_LITERAL.finditer(text):
            parts.append(self.with_qualified_names(text[done : found.start()]))
            parts.append(
                in_comment(found[0]) if found["comment"] else self._literal(found[0], source)
            )
            done = found.end()
        text = "".join(parts) + self.with_qualified_names(text[done:])
        text = PACKAGE.sub(f"package jigsaw.{place.package};\n", text, count=1)
        text = _with_summaries(text, source.text)

        imports = imports_of(text) | {
            f"jigsaw.{self.places[name].package}.{self.new_name(name)}" for name in bare
        }
        own = f"jigsaw.{place.package}"
        return with_imports(text, {one for one in imports if one.rpartition(".")[0] != own})

    def in_comment(self, comment: str, where: str, file: str = "") -> str:
        comment = MOVED_MEMBER.sub(lambda old: MEMBERS[old[0]]["to"], self.with_paths(comment))
        return in_prose(self.with_qualified_names(comment), where, self.names | self.names_in[file])

    def _link(self, link: re.Match[str], bare: set[str], package: str) -> str:
        """A link that only an import could keep becomes plain text, so that it ties no packages."""
        name, member, label = link.groups()
        if name not in self.classes or name in bare or self.places[name].package == package:
            return link[0]
        return label or "{@code " + name + member.replace("#", ".") + "}"

    def _literal(self, literal: str, source: Source) -> str:
        """Tests run in their module's folder, and reach other files from there."""
        if not source.is_test or not literal.startswith('"../'):
            return literal
        path = posixpath.normpath(f"{source.folder}/{literal[1:-1]}")
        if not re.match(r"\.$|\.\./shared|docs|examples|(common|node)/\w+/src", path):
            return literal
        folder = MODULES[self.places[source.name].module].folder
        return '"' + posixpath.relpath(f"/r/{self.moved_path(path)}", f"/r/{folder}") + '"'

    def _edits_for(self, source: Source) -> Edits:
        """Lines that a patch leaves alone keep their edits. On its own, names are guessed."""
        analysed = self.classes[source.name]
        edits = self.edits[source.name]
        if source.text == analysed.text:
            return edits
        old, new = (one.text.splitlines(keepends=True) for one in (analysed, source))
        old_at, new_at = ([0, *accumulate(map(len, lines))] for lines in (old, new))
        names = self.names | self.names_in[source.name]
        carried = {}
        for kind, i1, i2, j1, j2 in difflib.SequenceMatcher(None, old, new, False).get_opcodes():
            if kind == "equal":
                shift = new_at[j1] - old_at[i1]
                for (start, end), text in edits.items():
                    if old_at[i1] <= start < old_at[i2]:
                        carried[start + shift, end + shift] = text
            else:
                for word in re.compile(r"\w+").finditer(source.code, new_at[j1], new_at[j2]):
                    if word[0] in names:
                        carried[word.span()] = names[word[0]]
        return carried
