"""Promises that a generated fleet never calls on, each tried on a cluster with three agents."""

import json
import os
import shutil
import subprocess
import time
import unittest
from collections.abc import Mapping
from pathlib import Path
from tempfile import mkdtemp

from .cluster import NODES, Cluster, now_ms, wait_until
from .fleet import epoch_ms
from .logs import Json, Point, point
from .place import is_settled
from .wire import BUSY, COLLECT, EMIT, OFF, OTHER, PROTOCOL, WINDOW_MS, Agent, Event, Refused

BASE_PORT = int(os.environ.get("BASE_PORT", 18000))
PAST_MS = 1_800_000  # Many times the rules' lookbacks.
DEADLINE_S = 5
RULES = """
window: 10s
roster: roster.csv
rules:
  - {name: site, type: collection, places: places.geojson, kinds: [x, y], within: 20s}
  - {name: zone, type: budget, places: places.geojson, under: 10, within: 20s}
  - {name: cell, type: occupancy, places: places.geojson, at_most: 1}
"""
SQUARE = {
    "type": "Polygon",
    "coordinates": [[[1, 1], [1.001, 1], [1.001, 1.001], [1, 1.001], [1, 1]]],
}
INSIDE, OUTSIDE = point(1.00001, 1.0005), point(0.99999, 1.0005)


def pieces(t: int, kind: str) -> list[Event]:
    """Half of a Violation of each rule."""
    return [
        Event(t, INSIDE, COLLECT, texts=(kind, "p", "")),
        Event(t, INSIDE, EMIT, amount=5),
        Event(t + 2000, OUTSIDE),
    ]


class ThreeAgents(unittest.TestCase):
    """A mission that began half an hour ago."""

    tolerance = ""
    homes = dict.fromkeys("abc", 0.99999)  # Longitudes.

    def setUp(self) -> None:
        folder = Path(mkdtemp())
        self.addCleanup(shutil.rmtree, folder)
        self.sealed = now_ms() // WINDOW_MS * WINDOW_MS - WINDOW_MS
        self.starts = self.sealed - PAST_MS
        self.visit = self.starts + 103_000
        self.a, self.b, self.c = self.agents = [Agent(folder, "m", name) for name in "abc"]
        rows = [
            f"{a.name},s,r,1.0005,{self.homes[a.name]},20,x y,100,{a.public_key()}\n"
            for a in self.agents
        ]
        place = {"type": "Feature", "id": "p", "properties": {}, "geometry": SQUARE}
        (fleet := folder / "fleet").mkdir()
        (fleet / "mission.yaml").write_text(
            f"name: m\nstarts: {self.starts}\n{self.tolerance}{RULES}"
        )
        columns = "agent,squad,region,lat,lon,max_speed,kinds,sensor_range,key\n"
        (fleet / "roster.csv").write_text(columns + "".join(rows))
        places = {"type": "FeatureCollection", "features": [place]}
        (fleet / "places.geojson").write_text(json.dumps(places))
        self.cluster = Cluster(folder, BASE_PORT)
        self.addCleanup(self.cluster.down)
        self.cluster.up()
        self.cluster.await_health()

    def connect(self, agent: Agent, version: int = 5, node: str = NODES[0]) -> None:
        ca, port = self.cluster.folder / "ca.pem", self.cluster.port(node)
        self.enterContext(agent.connected(ca, port, version))

    def ask(self, *words: str) -> list[Json]:
        lines = subprocess.check_output(self.cluster.command(*words)).splitlines()
        return [json.loads(line) for line in lines]

    def verdicts(self, start: int, end: int, *options: str) -> list[Json]:
        return self.ask("verdicts", "--from", str(start), "--to", str(end), *options)

    def answers(self, start: int, end: int) -> set[str]:
        return {r["answer"] for r in self.verdicts(start, end) if r["rule"] != "limits"}


class ToleranceCases(ThreeAgents):
    """The mission names no tolerance. `a` stands in the cell, which has no room for another."""

    homes = {"a": 1.00001, "b": 0.999, "c": 0.999}

    def cell_while_b_goes(self, fixes: Mapping[int, Point | None]) -> list[tuple[str, set[str]]]:
        """Each of three windows' answer and causes. `b` is 110 m away, but for these seconds."""
        end = self.starts + 3 * WINDOW_MS
        far = dict.fromkeys(range(31), point(0.999, 1.0005))
        tracks = (
            dict.fromkeys(far, INSIDE),
            {s: at for s, at in {**far, **fixes}.items() if at},
            far,
        )
        for agent, track in zip(self.agents, tracks, strict=True):
            self.connect(agent)
            agent.record(*(Event(self.starts + s * 1000, at) for s, at in track.items()))
            agent.mark(self.starts, end)

        def cell() -> list[Json]:
            return self.verdicts(self.starts, end, "--rule", "cell")

        wait_until(lambda: all(map(is_settled, cell())), "the verdicts")
        return [
            (record["answer"], {entry["cause"] for entry in record.get("missing", ())})
            for record in cell()
            for _ in range(epoch_ms(record["from"]), epoch_ms(record["to"]), WINDOW_MS)
        ]

    def test_a_pass_beside_a_full_cell_is_too_close(self) -> None:
        approach = {s: point(0.99992 - abs(s - 15) * 0.00017, 1.0005) for s in range(10, 21)}
        expected = [("clear", set()), ("unknown", {"too_close"}), ("clear", set())]
        self.assertEqual(self.cell_while_b_goes(approach), expected)

    def test_a_silence_within_reach_is_no_fix(self) -> None:
        expected = [("clear", set()), ("unknown", {"no_fix"}), ("clear", set())]
        self.assertEqual(self.cell_while_b_goes(dict.fromkeys(range(11, 19))), expected)


class ParkedCases(ThreeAgents):
    """`a` parks in the cell and falls silent. `b` is there in the second window of three."""

    tolerance = "tolerance: none"

    def cell_once_a_signs(self, *events: Event) -> list[str]:
        end = self.starts + 3 * WINDOW_MS
        for agent in self.agents:
            self.connect(agent)
        self.a.record(Event(self.starts + 1000, INSIDE, OFF, amount=end + PAST_MS))
        self.a.mark(self.starts, self.starts + WINDOW_MS)
        self.b.record(Event(self.starts + 15_000, INSIDE), Event(self.starts + 17_000, OUTSIDE))
        self.b.mark(self.starts, end)
        self.c.mark(self.starts, end)

        def cell() -> list[Json]:
            return self.verdicts(self.starts, end, "--rule", "cell")

        def answers() -> list[str]:
            return [record["answer"] for record in cell()]

        wait_until(lambda: answers() == ["clear", "unknown", "clear"], "the Unknown")
        self.assertEqual(
            [(m["agent"], m["cause"]) for m in cell()[1]["missing"]], [("a", "parked")]
        )
        wait_until(lambda: self.open_incidents("parked"), "its incident")

        if events:
            self.a.record(*events)
        self.a.mark(self.starts + WINDOW_MS, end)
        wait_until(lambda: "unknown" not in answers(), "the verdict")
        wait_until(lambda: not self.open_incidents("parked"), "the end of its incident")
        return answers()

    def open_incidents(self, kind: str) -> list[Json]:
        return [one for one in self.ask("incidents", "--kind", kind) if one["open"]]

    def test_a_robot_that_stayed_gets_its_violation(self) -> None:
        self.assertEqual(self.cell_once_a_signs(), ["clear", "violation", "clear"])

    def test_a_robot_that_left_unheard_gets_none(self) -> None:
        self.assertEqual(self.cell_once_a_signs(Event(self.starts + 12_000, OUTSIDE)), ["clear"])


class LookalikeCases(ThreeAgents):
    tolerance = "tolerance: none"

    def test_what_looks_like_an_action_is_never_clear(self) -> None:
        """They are 100 s apart. The harmless ones come last, and must be Clear."""
        lookalikes = [
            ("zone", Event(0, INSIDE, OTHER, amount=20, texts=("Emit", "", ""))),
            ("zone", Event(0, INSIDE, OTHER, texts=("EMIT", "", '{"amount":20}'))),
            ("zone", Event(0, INSIDE, amount=20)),
            ("site", Event(0, INSIDE, OTHER, texts=("Collect", "p", '{"kind":"x"}'))),
            ("site", Event(0, INSIDE, OTHER, texts=("photo", "", '{"kind":"x"}'))),
            ("site", Event(0, INSIDE, OTHER, texts=("", "", '{"kind":"x"}'))),
            ("site", Event(0, INSIDE, texts=("x", "p", ""))),
            ("site", Event(0, INSIDE, texts=("", "", '{"kind":"x"}'))),
        ]
        harmless = [
            Event(0, INSIDE, OTHER, texts=("battery", "", '{"volts":12}')),
            Event(0, INSIDE, texts=("", "", '{"alt":12}')),
        ]
        events = [event for _, event in lookalikes] + harmless
        times = [self.visit + i * 100_000 for i in range(len(events))]
        for agent in self.agents:
            self.connect(agent)
            agent.record(Event(self.starts, OUTSIDE))
        for t, event in zip(times, events, strict=True):
            self.a.record(event._replace(t=t), Event(t + 2000, OUTSIDE))
        for agent in self.agents:
            agent.mark(self.starts, self.sealed)
        past = self.starts, self.sealed
        wait_until(lambda: all(map(is_settled, self.verdicts(*past))), "the verdicts")
        for t, (rule, event) in zip(times, lookalikes, strict=False):
            with self.subTest(event):
                (record,) = self.verdicts(t, t + 1, "--rule", rule)
                self.assertEqual((record["answer"], record["evidence"]), ("unknown", "lost"))
                self.assertEqual({m["cause"] for m in record["missing"]}, {"unknown_action"})
        self.assertEqual(self.answers(times[len(lookalikes)], self.sealed), {"clear"})


class Cases(ThreeAgents):
    """The half hour is sealed. In it, only `a` has entered the place, at `self.visit`."""

    tolerance = "tolerance: none"

    def setUp(self) -> None:
        super().setUp()
        for agent in self.agents:
            self.connect(agent)
            agent.record(Event(self.starts, OUTSIDE))
        self.a.record(*pieces(self.visit, "x"))
        for agent in self.agents:
            agent.mark(self.starts, self.sealed)
        wait_until(lambda: self.answers(self.starts, self.sealed) == {"clear"}, "the past")

    def test_a_backdated_piece_contradicts_old_clears(self) -> None:
        self.backdate_and_expect_contradictions()

    def test_it_does_so_after_a_restart_with_an_empty_disk(self) -> None:
        self.cluster.stop(*NODES)
        shutil.rmtree(self.cluster.data("n1"))
        self.cluster.up()
        self.cluster.await_health()
        self.connect(self.b)
        self.backdate_and_expect_contradictions()

    def test_it_does_so_after_retirement(self) -> None:
        self.cluster.order("agent", "retire", "b")
        self.backdate_and_expect_contradictions()

    def backdate_and_expect_contradictions(self) -> None:
        time.sleep(DEADLINE_S)
        self.b.record(*pieces(self.visit + 1000, "y"))
        time.sleep(DEADLINE_S)
        records = self.verdicts(self.starts, now_ms())
        marked = {
            (record["rule"], (window - self.starts) // 1000, record["answer"])
            for record in records
            if record.get("contradicted")
            for window in range(epoch_ms(record["from"]), epoch_ms(record["to"]), WINDOW_MS)
        }
        broken = {"site": (100, 110, 120), "zone": (100, 110, 120), "cell": (100,)}
        self.assertEqual(marked, {(rule, s, "clear") for rule in broken for s in broken[rule]})
        breaches = [record for record in records if record["answer"] == "violation"]
        self.assertEqual({(r["rule"], r["place"]) for r in breaches}, {("limits", "b")})
        self.assertEqual({c["rule"] for r in breaches for c in r["contradicts"]}, set(broken))
        named = {
            (run["agent"], seq)
            for record in breaches
            for run in record["events"]
            for seq in range(run["first"], run["last"] + 1)
        }
        self.assertLessEqual({(agent, seq) for agent in "ab" for seq in (2, 3)}, named)
        for record in self.verdicts(self.visit, self.visit + 1, "--rollup"):
            self.assertTrue(record["answer"] != "clear" or record.get("contradicted"), record)
        self.assertNotEqual(self.cluster.status()["answer"], "clear")

    def test_a_routine_acknowledgement_is_held_a_second_at_most(self) -> None:
        self.connect(self.a)
        time.sleep(4)
        for agent in self.a, self.b:
            self.assertLess(self.ack_wait_ms(agent, urgent=True), 500, "urgent")
            self.assertLess(self.ack_wait_ms(agent, urgent=False), 1500, "routine")
            self.assertLess(self.ack_wait_ms(agent, urgent=False, ping=True), 500, "after a Ping")

    def ack_wait_ms(self, agent: Agent, urgent: bool, ping: bool = False) -> int:
        began = now_ms()
        agent.send(Event(began, OUTSIDE), urgent=urgent)
        if ping:
            time.sleep(0.15)
            agent.ping()
        agent.await_ack()
        return now_ms() - began

    def test_a_flood_is_refused_and_named_and_delays_nobody(self) -> None:
        acknowledged = 0
        with self.assertRaises(Refused) as refusal:
            while acknowledged < 8000:
                padding = json.dumps({"padding": os.urandom(2000).hex()})
                self.c.record(*[Event(now_ms(), OUTSIDE, texts=("", "", padding))] * 4)
                acknowledged = len(self.c.log)
        self.assertEqual(refusal.exception.args, (BUSY,))
        self.assertGreater(acknowledged * 4100, 16 << 20)
        t = now_ms() - 2000
        for agent, kind in (self.a, "x"), (self.b, "y"):
            self.connect(agent)
            agent.record(*pieces(t, kind))
        wait_until(lambda: self.answers(t, t + 1) == {"violation"}, "Violations", DEADLINE_S)
        problems = {(p["agent"], p["cause"]) for p in self.cluster.status()["problems"]}
        self.assertEqual(problems, {("c", "flooding")})
        self.assertGreaterEqual(len(self.ask("evidence", "--agent", "c")), acknowledged)

    def test_one_live_backup_restores_all_before_it_and_clears_nothing_after(self) -> None:
        backup = self.cluster.folder.with_name("backup")
        evidence = self.ask("evidence")
        self.cluster.order("cluster", "backup", str(backup), "--node", "n2")
        self.assertIn("backup", json.dumps(self.ask("audit")))
        for agent, kind in (self.a, "x"), (self.b, "y"):
            agent.record(*pieces(self.sealed, kind))
        self.cluster.stop(*NODES)
        for node in NODES:
            shutil.rmtree(self.cluster.data(node))
        restore = "cluster", "restore", backup / "n2", self.cluster.data("n2").parent
        subprocess.run([self.cluster.jigsaw, *restore], check=True, capture_output=True)
        self.cluster.up()
        self.cluster.await_health()
        # Until an agent has sealed a later window, its restored log cannot be called whole.
        read = subprocess.run(self.cluster.command("evidence"), check=False, capture_output=True)
        self.assertEqual(read.returncode, 4, read.stderr)
        self.assertEqual([json.loads(line) for line in read.stdout.splitlines()], evidence)
        self.assertEqual(self.answers(self.starts, self.sealed), {"clear"})
        for agent in self.agents:
            self.connect(agent)
            agent.mark(self.sealed, self.sealed + WINDOW_MS)
        time.sleep(DEADLINE_S)
        self.assertEqual(self.answers(self.sealed, self.sealed + 1), {"unknown"})

    def test_a_silent_agent_holds_up_expiry_of_what_it_could_complete(self) -> None:
        end = self.sealed + WINDOW_MS
        self.a.record(*pieces(self.sealed + 1000, "x"))
        self.cluster.order("retention", "2s")
        for _ in range(8):
            self.a.mark(end - WINDOW_MS, end)
            self.c.mark(end - WINDOW_MS, end)
            time.sleep(max(0, end + WINDOW_MS - now_ms()) / 1000)
            end += WINDOW_MS
        lines = self.ask("evidence", "--agent", "a")
        self.assertTrue(lines[0].get("expired"), lines)
        self.assertEqual([line.get("seq") for line in lines[-3:]], [5, 6, 7])
        self.connect(self.b)
        self.b.record(*pieces(self.sealed + 2000, "y"))
        late = self.sealed, self.sealed + 1
        wait_until(lambda: self.answers(*late) == {"violation"}, "Violations", DEADLINE_S)
        self.assertEqual(self.answers(self.starts, self.sealed), {"clear"})

    def test_a_node_that_is_cut_off_gives_no_stale_answer(self) -> None:
        self.cluster.create()
        stale = self.cluster.await_leader()
        other = next(node for node in NODES if node != stale)
        node, t = self.cluster.api(stale), self.sealed + 1000
        streams = "audit", f"verdicts?from={t}&to={t + 1}", "evidence?agent=a"
        documents = "map", "incidents", "alerts"

        def answered() -> set[str]:
            return {*filter(node.get, documents), *(s for s in streams if node.stream(s)[1])}

        wait_until(lambda: answered() == {*streams, *documents}, "every answer")
        with self.cluster.isolated(stale):
            self.cluster.order("agent", "retire", "c")
            for agent, kind in (self.a, "x"), (self.b, "y"):
                self.connect(agent, node=other)
                agent.record(*pieces(t, kind))
            wait_until(lambda: self.answers(t, t + 1) == {"violation"}, "Violations")
            self.assertEqual(answered(), set())
            self.assertIs(json.loads(node.get("map?unconfirmed=true"))["confirmed"], False)
        wait_until(lambda: answered() == {*streams, *documents}, "every answer")
        for route, news in zip(streams, ("agent-retire", "violation", str(t)), strict=True):
            self.assertIn(news, node.get(route))

    def test_a_revocation_ends_the_admin_token(self) -> None:
        def exit_code_with(token: bytes) -> int:
            file.write_bytes(token)
            order = self.cluster.command("agent", "retire", "c", "--reason", "a check")
            return subprocess.run(order, capture_output=True).returncode

        file = self.cluster.folder / "secrets" / "admin.token"
        old, stolen = file.read_bytes(), NODES[-1]
        self.cluster.add()
        self.cluster.order("cluster", "revoke", stolen)
        new = file.read_bytes()
        self.assertNotEqual(exit_code_with(old), 0)
        self.assertNotIn("agent-retire", json.dumps(self.ask("audit")))
        self.assertEqual(exit_code_with(new), 0)

    def test_a_version_that_is_not_served_is_refused(self) -> None:
        for version in 4, 8:
            with self.assertRaises(Refused) as refusal:
                self.connect(self.a, version)
            self.assertEqual(refusal.exception.args, (PROTOCOL,))

    def test_pieces_on_a_polled_link_are_judged(self) -> None:
        t = now_ms() - 2000
        for agent, kind in (self.a, "x"), (self.b, "y"):
            self.connect(agent)
            agent.allow_polling()
            agent.send(*pieces(t, kind), urgent=False)
        wait_until(lambda: self.answers(t, t + 1) == {"violation"}, "Violations", DEADLINE_S)
