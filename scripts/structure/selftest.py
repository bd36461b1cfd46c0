"""Shows that each check fails for what it is meant to find, and for nothing else."""

import tempfile
import unittest
from pathlib import Path

from .ceilings import CEILINGS, excesses, record


class CeilingsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        modules = ("decide", "regions", "migration")
        (self.root / "pom.xml").write_text("\n".join(f"<module>{m}</module>" for m in modules))
        (self.root / CEILINGS).parent.mkdir(parents=True)
        self.write("decide.Top", "import jigsaw.decide.low.Low; import jigsaw.decide.region.Far;")
        self.write("decide.low.Low", "boolean b = mission.isSlice();")
        record(self.root)

    def write(self, name: str, text: str) -> None:
        file = self.root / name.split(".")[0] / "src/main/java/jigsaw" / name.replace(".", "/")
        file.parent.mkdir(parents=True, exist_ok=True)
        file.with_suffix(".java").write_text(text)

    def failed(self) -> set[str]:
        return {line[1 : line.index("]")] for line in excesses(self.root)}

    def test_each_kind_of_excess_fails(self) -> None:
        for text, checks in {
            "import jigsaw.core.Other;": {"imports"},
            "int i = jigsaw.decide.Top.CONSTANT;": {"imports", "cycles"},
            "import jigsaw.decide.region.Far;": {"imports", "regional imports"},
            "boolean b = roster.isGuest(1);": {"regional questions"},
            "int openSpells;": {"retired words"},
            "// Look in the atlas.": {"retired words"},
            "// As 0.5.0 wrote it.": {"old releases"},
            "\n" * 601: {"lines in a file"},
            "\n" * 600: set(),
            'String file = "atlas", host = "127.0.0.1"; // See jigsaw.core.Other#isGuest.': set(),
        }.items():
            with self.subTest(text[:40]):
                self.write("decide.low.New", text)
                self.assertEqual(self.failed(), checks)

    def test_a_package_may_have_thirty_files(self) -> None:
        for number in range(29):
            self.write(f"decide.C{number}", "")
        self.assertEqual(self.failed(), set())
        self.write("decide.OneMore", "")
        self.assertEqual(self.failed(), {"files in a package"})

    def test_regions_and_migration_may_do_their_jobs(self) -> None:
        self.write("regions.New", "boolean b = roster.isGuest(1);")
        self.write("migration.New", "// As 0.5.0 wrote it.")
        self.assertEqual(self.failed(), set())

    def test_a_count_that_has_fallen_and_is_recorded_cannot_rise_again(self) -> None:
        self.write("decide.low.Low", "")
        self.assertEqual(self.failed(), set())
        record(self.root)
        self.write("decide.low.Low", "boolean b = mission.isSlice();")
        self.assertEqual(self.failed(), {"regional questions"})
