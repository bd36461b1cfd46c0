"""Runs Analysis.java, and reads what it prints."""

import os
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from .classes import Classes
from .tables import HEIRS, HERE, CannotMove

# A class's name, and a position in its file.
Declaration = tuple[str, int]


@dataclass(frozen=True)
class Symbol:
    """All types, all methods or all variables of one name that one file declares."""

    name: str
    kind: str
    owner: str


@dataclass
class Analysis:
    uses: list[tuple[str, Declaration]] = field(default_factory=list)
    follows: list[tuple[Declaration, Declaration]] = field(default_factory=list)
    names: dict[str, dict[int, Symbol]] = field(default_factory=dict)


def maven(root: Path, *arguments: str) -> None:
    command = ["mvn", "-B", "-ntp", "-q", "-Ppeer", *arguments]
    done = subprocess.run(command, cwd=root, capture_output=True, text=True)
    if done.returncode:
        raise CannotMove(f"{' '.join(command)} failed:\n{(done.stdout + done.stderr)[-4000:]}")


def analyse(root: Path, classes: Classes, name_pattern: str) -> Analysis:
    with tempfile.TemporaryDirectory() as folder:
        for name, source in classes.items():
            Path(folder, f"{name}.java").write_text(source.text)
        java = Path(os.environ["JAVA_HOME"], "bin", "java")
        command = [str(java), str(HERE / "Analysis.java"), folder, _class_path(root), name_pattern]
        done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise CannotMove(
            "The code does not compile once the static members of [members] have moved."
            f" If it does without that, mend that table.\n{done.stderr[:4000]}"
        )
    analysis = Analysis()
    for line in done.stdout.splitlines():
        match line.split():
            case ["uses", user, owner, position]:
                analysis.uses.append((user, (owner, int(position))))
            case ["follows", owner, position, other, other_position]:
                analysis.follows.append(((owner, int(position)), (other, int(other_position))))
            case ["name", file, position, name, kind, owner]:
                analysis.names.setdefault(file, {})[int(position)] = Symbol(name, kind, owner)
    return analysis


def _class_path(root: Path) -> str:
    """The libraries of all modules, and the classes that Protobuf generates."""
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"
    maven(root, "-pl", "node/schema", "compile")
    skip = ["-Dmaven.main.skip", "-Dmaven.test.skip"]
    maven(root, *skip, "test-compile", goal, "-Dmdep.outputFile=target/class-path")
    entries = [str(root / "node/schema/target/classes")]
    for folder in HEIRS:
        listed = (root / folder / "target/class-path").read_text().split(os.pathsep)
        entries += [one for one in listed if one and not Path(one).is_relative_to(root)]
    return os.pathsep.join(dict.fromkeys(entries))
