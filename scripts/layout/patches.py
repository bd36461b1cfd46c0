"""Carries the patches that tests apply over to the moved code.

Each is applied to the old code, the patched files are moved and formatted as all others are, and
the patch is made again from their difference.
"""

import difflib
import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from scripts.structure.java import Source

from .classes import Classes, by_name
from .members import with_members_moved
from .rewriting import Rewriting
from .tables import MODULES, say

PATTERNS = ("tests/simulation/sabotage/*.patch", "tests/upgrade/*.patch")


@dataclass(frozen=True)
class Patch:
    """`files` has the patched text for each new path. It is not yet formatted."""

    path: Path
    preface: str
    files: dict[str, str]

    def draft_of(self, root: Path, file: str) -> Path:
        """Where the formatter finds a patched file."""
        return drafts_folder(root) / self.path.stem / Path(file).name

    def write(self, root: Path) -> None:
        differences = [
            line
            for file in sorted(self.files)
            for line in difflib.unified_diff(
                (root / file).read_text().splitlines(keepends=True),
                self.draft_of(root, file).read_text().splitlines(keepends=True),
                file,
                file,
            )
        ]
        self.path.write_text(self.preface + "".join(differences))


def drafts_folder(root: Path) -> Path:
    return root / "tests/simulation/src/test/java/patched"


def apply_all(root: Path) -> dict[Path, Classes]:
    """For each patch that applies, the classes that it changes, with it applied."""
    paths = sorted(path for pattern in PATTERNS for path in root.glob(pattern))
    return {path: classes for path in paths if (classes := _applied(root, path))}


def _applied(root: Path, path: Path) -> Classes:
    files = re.findall(r"^\+\+\+ (\S+)", path.read_text(), re.MULTILINE)
    with tempfile.TemporaryDirectory() as folder:
        for file in files:
            Path(folder, file).parent.mkdir(parents=True, exist_ok=True)
            if (root / file).exists():
                Path(folder, file).write_text((root / file).read_text())
        command = ["patch", "-s", "-l", "-f", "-p0", "-d", folder, "-i", str(path)]
        if subprocess.run(command, capture_output=True).returncode:
            say(f"{path.relative_to(root)} does not apply even now, so only its paths will change.")
            return {}
        return by_name(Source(file, Path(folder, file).read_text()) for file in files)


def moved_patch(path: Path, patched: Classes, rewriting: Rewriting) -> Patch:
    """`patched` is all classes, with that patch applied."""
    text = path.read_text()

    def with_module(line: re.Match[str]) -> str:
        module = MODULES[rewriting.places[line[1]].module]
        return f"Test: {module.folder} " + re.sub(
            r"\w+", lambda word: rewriting.names.get(word[0], word[0]), line[1] + line[2]
        )

    preface = re.sub(r"(?m)^Test: \S+ (\w+)(.*)", with_module, text[: text.index("--- ")])
    return Patch(
        path,
        preface,
        {
            rewriting.path_of(name): rewriting.rewritten(source)
            for name, source in with_members_moved(patched).items()
            if source.text != rewriting.classes[name].text
        },
    )
