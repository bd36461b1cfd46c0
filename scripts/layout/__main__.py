"""Works out the whole move in memory, and only then writes it."""

import shutil
import subprocess
import sys
from pathlib import Path

from scripts.structure.ceilings import record
from scripts.structure.java import read_sources

from . import others
from .analysis import analyse, maven
from .classes import by_name
from .members import with_members_moved
from .patches import Patch, apply_all, drafts_folder, moved_patch
from .placing import Placing
from .poms import Poms
from .rewriting import Rewriting
from .tables import HEIRS, HERE, WRITTEN_FOR, CannotMove
from .words import name_pattern

ROOT = HERE.resolve().parent.parent


def git(*arguments: str) -> str:
    return subprocess.check_output(["git", "-C", str(ROOT), *arguments], text=True)


def plan() -> tuple[dict[str, str], dict[str, str], list[Patch]]:
    """Where each file goes, the new text of each that changes, and the patches."""
    sources = list(read_sources(ROOT))
    before = by_name(sources)
    applied = apply_all(ROOT)
    classes = with_members_moved(before)
    print("Placing the classes.", flush=True)
    known = git("ls-tree", "-r", "--name-only", WRITTEN_FOR).split()
    placing = Placing(classes, {Path(path).stem for path in known})
    print("Asking the compiler what each name refers to.", flush=True)
    rewriting = Rewriting(classes, placing, analyse(ROOT, classes, name_pattern()))
    print(
        f"{len(rewriting.class_names)} classes are renamed; {rewriting.opened} declarations open."
    )

    poms = Poms(ROOT, placing)
    texts = {rewriting.path_of(name): rewriting.rewritten(one) for name, one in classes.items()}
    texts |= others.package_comments(sources, placing, rewriting) | poms.all()
    replaced = {source.path for source in sources} | {f"{old}/pom.xml" for old in HEIRS}
    moves = {}
    for path in git("ls-files", "-z").split("\0")[:-1]:
        new = rewriting.moved_path(path)
        if path in replaced and (path.endswith(".java") or new in texts):
            moves[path] = ""
            continue
        moves[path] = new
        content = (ROOT / path).read_bytes()
        if new not in texts and b"\0" not in content:
            old = content.decode()
            text = others.rewritten(path, old, rewriting)
            texts[new] = poms.of_whole_system(text) if path.endswith("pom.xml") else text
    texts = {path: others.with_texts_replaced(path, text) for path, text in texts.items()}
    patches = [moved_patch(path, before | own, rewriting) for path, own in applied.items()]
    return moves, texts, patches


def carry_out(moves: dict[str, str], texts: dict[str, str], patches: list[Patch]) -> None:
    for folder in HEIRS:
        for built in ("target", "node_modules"):
            shutil.rmtree(ROOT / folder / built, ignore_errors=True)
    for old, new in moves.items():
        if not new:
            (ROOT / old).unlink()
        elif new != old:
            (ROOT / new).parent.mkdir(parents=True, exist_ok=True)
            (ROOT / old).rename(ROOT / new)
    files = {ROOT / path: text for path, text in texts.items()} | {
        patch.draft_of(ROOT, file): text for patch in patches for file, text in patch.files.items()
    }
    for path, text in files.items():
        if not path.exists() or path.read_bytes() != text.encode():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
    for top in {folder.partition("/")[0] for folder in HEIRS}:
        for empty in sorted([ROOT / top, *(ROOT / top).rglob("*")], reverse=True):
            if empty.is_dir() and not any(empty.iterdir()):
                empty.rmdir()

    print("Formatting.", flush=True)
    maven(ROOT, "spotless:apply")
    for patch in patches:
        patch.write(ROOT)
    shutil.rmtree(drafts_folder(ROOT))
    record(ROOT)
    git("add", "--all")


def main() -> None:
    if not (ROOT / "common/core/pom.xml").exists():
        sys.exit("This tree has been moved already.")
    if git("status", "--porcelain"):
        sys.exit("Commit your changes first, so that the move stands alone.")
    try:
        planned = plan()
    except CannotMove as reason:
        sys.exit(f"Nothing has been changed. {reason}")
    try:
        carry_out(*planned)
    except CannotMove as reason:
        sys.exit(f"{reason}\nTo undo the move: git add --all && git reset --hard")
    print("The move is staged, and not yet committed.")


main()
