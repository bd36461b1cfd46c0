"""Types the manual's first page into a shell, and compares what it prints with the page."""

import re
import subprocess

from .rig import BASE_PORT, PATIENCE_S, ROOT, SPARE_PORT, Case

PAGE = ROOT / "docs/getting-started/first-breach.md"

# Each of the page's sleeps waits for a robot. A busy machine gets longer for the same.
AWAIT_ROBOT = f"""
sleep() {{
  robots=$((${{robots:-0}} + 1))
  for _ in $(seq {PATIENCE_S}); do
    [ "$(grep -c '^d-. collects' "$OUTPUT")" -ge $robots ] && break
    command sleep 1
  done
  command sleep 15
}}
"""


def blocks(language: str) -> list[str]:
    found = re.findall(r"^```(\w*)\n(.*?)^```", PAGE.read_text(), re.DOTALL | re.MULTILINE)
    return [text for tag, text in found if tag == language]


def without_changing_parts(text: str) -> str:
    """Times, incidents' ids and the numbers of later events differ from run to run."""
    text = re.sub(r"(\d{4}-\d\d-\d\dT)?\d\d:\d\d:\d\d(\.\d+)?Z", "TIME", text)
    return re.sub(r"#\d\d+", "#N", re.sub(r"\b[0-9a-f]{12}\b", "ID", text))


class FirstPage(Case):
    def test_its_commands_page_a_breach_and_print_what_it_shows(self) -> None:
        first, *others = blocks("sh")
        (robot,) = blocks("python")
        script = "\n".join(
            [
                "set -e",
                "trap 'kill $(jobs -p) 2>/dev/null || true; jigsaw cluster down c' EXIT",
                f"export TMPDIR={self.work} OUTPUT={self.work}/output PYTHONDONTWRITEBYTECODE=1",
                AWAIT_ROBOT,
                first,
                f"cat >my_robot.py <<'END'\n{robot}END",
                *others,
                "cat first/mission.yaml",
                "wait",
            ]
        )
        script = script.replace("8099", str(SPARE_PORT))
        script = script.replace("cluster up c", f"cluster up c --base-port {BASE_PORT}")
        with (self.work / "output").open("a") as output:
            done = subprocess.run(
                ["bash", "-c", script], cwd=ROOT, stdout=output, stderr=output, check=False
            )
        printed = (self.work / "output").read_text()

        self.assertEqual(done.returncode, 0, printed)
        lines = [line.strip() for line in without_changing_parts(printed).splitlines()]
        shown = without_changing_parts("".join(blocks("") + blocks("yaml"))).splitlines()
        self.assertGreater(len(shown), 8)
        for line in shown:
            self.assertIn(line.strip(), lines, printed)
        self.assertIn("CLEAR      jigsaw at substation, TIME to TIME", lines, printed)
