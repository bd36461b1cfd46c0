"""Writes each module's pom from its old one, with the dependencies that its code really has."""

import re
from collections import defaultdict
from pathlib import Path

from scripts.structure.java import reachable

from .placing import Placing
from .tables import MODULES, RANK, Module

DEPENDENCY = re.compile(
    r"(?:    <!--(?:(?!-->).)*-->\n)?    <dependency>\n.*?\n    </dependency>\n", re.DOTALL
)
DEPENDENCIES = re.compile(r"\n  <dependencies>\n.*?\n  </dependencies>\n", re.DOTALL)
TEST_JAR = re.compile(
    r"\n  <build>\n(?:(?!</build>).)*<goal>test-jar</goal>.*?</build>\n", re.DOTALL
)
PROPERTIES = re.compile(r"\n  <properties>\n.*?</properties>\n", re.DOTALL)

TEST_JAR_BUILD = """
  <build>
    <plugins>
      <!-- Other modules use these tests, so the jar must exist even when tests are skipped. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
"""
SLF4J = """\
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
"""


class Poms:
    def __init__(self, root: Path, placing: Placing) -> None:
        self.root = root
        self.main: dict[str, set[str]] = defaultdict(set)
        self.tests: dict[str, set[str]] = defaultdict(set)
        self.test_jars: dict[str, set[str]] = defaultdict(set)
        self.logging = set()
        for name, source in placing.classes.items():
            module = placing.places[name].module
            needs = (self.tests if source.is_test else self.main)[module]
            for other in placing.uses[name]:
                kind = self.test_jars[module] if placing.classes[other].is_test else needs
                kind.add(placing.places[other].module)
            if "jigsaw.schema." in source.code:
                needs.add("schema")
            if "org.slf4j." in source.code:
                self.logging.add(module)
            if module != "core" and placing.needs_rule_types(name):
                needs.add("rules")
        self.lenders = set()
        for module, others in self.test_jars.items():
            self.lenders |= others - {module}
            self.tests[module] |= others

    def all(self) -> dict[str, str]:
        listed = "".join(
            f"    <module>{module.folder}</module>\n"
            for module in MODULES.values()
            if not module.folder.startswith("benchmarks/")
        )
        parent = re.sub(
            r"(?s)(?<=\n  <modules>\n).*?(?=  </modules>)",
            "    <!-- Each comes after those that it uses. -->\n" + listed,
            self._old(""),
            count=1,
        )
        return {"pom.xml": parent} | {
            f"{module.folder}/pom.xml": self._pom(module)
            for module in MODULES.values()
            if module.uses != ["*"]
        }

    def of_whole_system(self, text: str) -> str:
        """A module that tests or measures the whole system names only the top of it."""
        return text.replace(">jigsaw-server<", ">jigsaw-node<")

    def _old(self, folder: str) -> str:
        return (self.root / folder / "pom.xml").read_text()

    def _pom(self, module: Module) -> str:
        text = self._old(module.was[0] if module.was else "common/host")
        text = re.sub(r"(?<=\n  <artifactId>)[^<]*", f"jigsaw-{module.name}", text)
        up = "../" * (module.folder.count("/") + 1)
        text = re.sub(r"(?<=<relativePath>)[^<]*", f"{up}pom.xml", text)
        if module.description:
            text = re.sub(r"(?<=<description>)[^<]*", module.description, text)

        # The core's long tests are the decider's.
        forks = PROPERTIES.search(self._old("common/core"))
        assert forks is not None
        if module.name == "core":
            text = text.replace(forks[0], "")
        if module.name == "decide":
            wait = "Most of a node's modules wait for this one's tests."
            text = text.replace(
                "</project>", re.sub("(?<=<!-- ).*(?= -->)", wait, forks[0]) + "</project>"
            )

        block = "".join(self._own(module) + self._libraries(module))
        block = f"\n  <dependencies>\n{block}  </dependencies>\n" * bool(block)
        text = TEST_JAR.sub("", text)
        if not DEPENDENCIES.search(text):
            text = text.replace("</project>", block + "</project>")
        text = DEPENDENCIES.sub(lambda _: block, text, count=1)
        if module.name in self.lenders:
            text = text.replace("</project>", TEST_JAR_BUILD + "</project>")
        return text

    def _own(self, module: Module) -> list[str]:
        name = module.name
        main = self.main[name] - {name}
        # Naming a module for tests alone would hide it from code that gets it through another.
        tests = self.tests[name] - reachable(self.main, name) - {name}
        scope = "      <scope>test</scope>\n"
        return [
            "    <dependency>\n      <groupId>org.swarmjigsaw</groupId>\n"
            f"      <artifactId>jigsaw-{other}</artifactId>\n"
            f"      <version>${{project.version}}</version>\n{more}    </dependency>\n"
            for others, more in (
                (main, ""),
                (tests, scope),
                (self.test_jars[name] - {name}, "      <type>test-jar</type>\n" + scope),
            )
            for other in sorted(others, key=RANK.__getitem__)
        ]

    def _libraries(self, module: Module) -> list[str]:
        found = [
            one
            for folder in module.was
            for block in DEPENDENCIES.findall(self._old(folder))
            for one in DEPENDENCY.findall(block)
            if "org.swarmjigsaw" not in one
        ]
        return list(dict.fromkeys(found + [SLF4J] * (module.name in self.logging)))
