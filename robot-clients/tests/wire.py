"""Both socket clients against a scripted agent, for the faults that a real one cannot time."""

import json
import os
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import time
import unittest
import zlib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

from program import CLIENTS, DRIVERS, DiedError, Program, now_ms

Json = dict[str, Any]
RECORDED = b'{"recorded":true}\n'
REFUSED = b'{"recorded":false,"error":"it says \\"recorded\\":true,\\"retry\\":true"}\n'
RETRY = b'{"recorded":false,"error":"full","retry":true}\n'


class Connection:
    def __init__(self, accepted: socket.socket) -> None:
        accepted.settimeout(20)
        self._socket = accepted
        self._lines = accepted.makefile("rb")
        self.raw: list[bytes] = []

    def take(self, reply: bytes = RECORDED) -> Json:
        self.raw.append(self._lines.readline())
        self.reply(reply)
        return dict(json.loads(self.raw[-1]))

    def rest(self) -> list[Json]:
        """The unread lines of a program that has ended."""
        return [json.loads(line) for line in self._lines]

    def reply(self, reply: bytes) -> None:
        if reply:
            self._socket.sendall(reply)

    def close(self) -> None:
        self._lines.close()
        self._socket.close()


class Cases(unittest.TestCase):
    language: str

    def setUp(self) -> None:
        self.work = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.file = self.work / "kept" / "main.lines"
        self.pool = self.enterContext(ThreadPoolExecutor(1))
        self.server = self.enterContext(socket.socket(socket.AF_UNIX))
        self.server.settimeout(20)

    def listen(self) -> None:
        self.server.bind(str(self.work / "s"))
        self.server.listen()

    def accept(self) -> Connection:
        connection = Connection(self.server.accept()[0])
        self.addCleanup(connection.close)
        return connection

    def start(self, language: str = "", **options: Any) -> Program:
        places = [self.work / "s", self.file.parent]
        program = Program(DRIVERS[language or self.language], places, **options)
        self.addCleanup(program.kill)
        return program

    def drain(self, program: Program, count: int) -> list[Json]:
        """Lets the program reach the agent. Returns its greeting, those lines, and an alive."""
        self.listen()
        flushed = self.pool.submit(program.flush)
        agent = self.accept()
        lines = [agent.take() for _ in range(count + 1)]
        flushed.result()
        program.do("alive")
        lines.append(agent.take())
        program.close()
        return lines

    def first(self, tolerance_ms: int) -> tuple[Program, Connection]:
        self.listen()
        program = self.start(first=True, tolerance_ms=tolerance_ms)
        agent = self.accept()
        self.assertTrue(agent.take()["records_first"])
        return program, agent

    def act(self, program: Program, note: str, delay_ms: int = 0) -> "Future[bool]":
        return self.pool.submit(program.report, "act", "collect", note, delay_ms=delay_ms)

    def edit(self, change: Callable[[list[bytes]], None], kind: bytes = b"L") -> None:
        """Changes the words of each kept line, or other record, and leaves the file valid."""
        records = []
        for record in self.file.read_bytes().split(b"\n")[1:]:
            words = record.split(b" ", 6)[1:]
            if words[0] == kind:
                change(words)
            body = b" ".join(words)
            records.append(b"\n%08x %s" % (zlib.crc32(body), body))
        self.file.write_bytes(b"".join(records))

    def assert_numbers(self, lines: list[Json], *numbers: int) -> None:
        self.assertEqual([line["source_seq"] for line in lines], list(numbers))

    def test_unanswered_lines_are_sent_again_unchanged_after_a_greeting(self) -> None:
        self.listen()
        program = self.start(concerns="emit collect:imagery")
        agent = self.accept()
        first = agent.take()
        self.assertEqual(first["concerns"], ["emit", "collect:imagery"])
        program.record("emit", "a", "b", "c")
        sent = [agent.take(reply) for reply in (RECORDED, b"", RECORDED[:5])]
        agent.close()
        flushed = self.pool.submit(program.flush)
        again = self.accept()
        greeting, _, _ = again.take(), again.take(), again.take()
        self.assertEqual(greeting["numbers_id"], first["numbers_id"])
        flushed.result()
        self.assert_numbers([*sent, greeting], 1, 2, 3, 1)
        self.assertEqual((greeting["type"], greeting["t"]), ("alive", sent[1]["t"]))
        trusted = [line.replace(b"}\n", b',"clock_set":0}\n') for line in agent.raw[2:]]
        self.assertEqual(again.raw[1:], trusted)
        program.close()

    def test_retry_keeps_a_line_and_a_refusal_drops_it(self) -> None:
        program = self.start()
        program.record("emit", "refused", "later")
        self.listen()
        flushed = self.pool.submit(program.flush)
        agent = self.accept()
        for reply in RECORDED, REFUSED, RETRY:
            agent.take(reply)
        began = time.monotonic()
        again = self.accept()
        self.assertGreater(time.monotonic() - began, 0.5)
        self.assert_numbers([again.take(), again.take()], 1, 2)
        flushed.result()
        self.assertEqual(len(program.troubles), 1)
        program.close()

    def test_a_clean_stop_keeps_lines_and_numbers_for_either_client(self) -> None:
        for language in DRIVERS:
            program = self.start(language)
            self.assertEqual(program.ask("crashed"), "0")
            program.record("emit", language)
            program.close()
        lines = self.drain(self.start(), 2)
        self.assert_numbers(lines, 0, 1, 2, 2)
        self.assertEqual([line["note"] for line in lines[1:3]], list(DRIVERS))

    def test_answered_lines_are_not_sent_again(self) -> None:
        program = self.start()
        program.record("emit", "a")
        self.drain(program, 1)
        self.start()
        self.assert_numbers([self.accept().take()], 1)

    def test_a_crash_skips_a_number_unless_it_records_first(self) -> None:
        for first in True, False:
            program = self.start(first=first)
            self.assertEqual(program.ask("crashed"), "0")
            program.record("position" if first else "emit", "a")
            program.kill()
        program = self.start(first=True)
        self.assertEqual(program.ask("crashed"), "1")
        lines = self.drain(program, 2)
        self.assert_numbers(lines, 0, 1, 2, 3)
        # A promise would excuse the skip, which comes from a run that made none.
        self.assertFalse(any(line.get("records_first") for line in lines))

    def test_a_recovery_leaves_a_blind_that_was_declared_ahead(self) -> None:
        until_ms = now_ms() + 3_600_000
        program = self.start()
        self.assertTrue(program.report("record", "blind", "a", until=until_ms))
        program.kill()
        program = self.start()
        program.do("recover")
        self.assertEqual(self.types(program, 1), ["blind", "alive"])

    def test_it_promises_again_before_it_acts(self) -> None:
        self.start().kill()
        self.listen()
        acted = self.act(self.start(first=True, tolerance_ms=20_000), "a")
        self.assertNotIn("records_first", self.accept().take())
        agent = self.accept()
        self.assertTrue(agent.take()["records_first"])
        self.assert_numbers([agent.take()], 2)
        self.assertTrue(acted.result())

    def test_an_action_that_would_break_a_rule_is_not_done_and_is_no_trouble(self) -> None:
        program, agent = self.first(20_000)
        breach = {"rule": 'a "rule":"b"', "place": "caf\u00e9 \\ 1"}
        reply = {"recorded": False, "would_break": breach}
        acted = self.pool.submit(program.report, "unless", "collect", "a")
        text = json.dumps(reply, separators=(",", ":"), ensure_ascii=False)
        action = agent.take(text.encode() + b"\n")
        self.assertIs(action["unless_breach"], True)
        self.assertFalse(acted.result())
        self.assertEqual(program.troubles, ["would break {rule} at {place}".format(**breach)])
        over = agent.take()
        self.assertNotIn("acting", over)
        acted = self.pool.submit(program.report, "unless", "collect", "b")
        self.assert_numbers([action, over, agent.take()], 1, 1, 2)
        self.assertTrue(acted.result())
        self.assertEqual(list(program.done), ["b"])

    def test_a_torn_tail_costs_only_itself(self) -> None:
        program = self.start(first=True)
        program.record("position", "a", "b", "torn")
        program.kill()
        whole = self.file.read_bytes()
        self.file.write_bytes(whole[:-7] + bytes(4096))
        program = self.start(first=True)
        program.record("position", "c")
        program.kill()
        lines = self.drain(self.start(first=True), 3)
        self.assert_numbers(lines, 0, 1, 2, 3, 3)
        self.assertEqual([line["note"] for line in lines[1:4]], ["a", "b", "c"])

    def test_a_damaged_line_shows_as_a_skipped_number(self) -> None:
        program = self.start()
        program.record("emit", "a", "damaged", "c", "damaged")
        program.close()
        self.file.write_bytes(self.file.read_bytes().replace(b"damaged", b"damages"))
        self.assert_numbers(self.drain(self.start(), 2), 0, 1, 3, 4)

    def test_what_finds_no_room_shows_as_a_skipped_number(self) -> None:
        program = self.start(max_bytes=2500)
        kept = [program.report("record", "emit", "x" * 1000) for _ in range(3)]
        self.assertEqual(kept, [True, True, False])
        self.assert_numbers(self.drain(program, 2), 0, 1, 2, 3)

    def test_a_failed_write_shows_as_a_skipped_number(self) -> None:
        program = self.start()
        program.record("emit", "a")
        pid, limit = program.process.pid, resource.RLIMIT_FSIZE
        before = resource.prlimit(pid, limit)
        resource.prlimit(pid, limit, (self.file.stat().st_size + 10, before[1]))
        self.assertFalse(program.report("record", "emit", "lost"))
        resource.prlimit(pid, limit, before)
        program.record("emit", "b")
        program.close()
        self.assert_numbers(self.drain(self.start(), 2), 0, 1, 3, 3)

    def test_a_crash_shows_after_a_skip_that_could_not_be_stored(self) -> None:
        self.listen()
        program = self.start()
        agent = self.accept()
        size = self.file.stat().st_size
        resource.prlimit(program.process.pid, resource.RLIMIT_FSIZE, (size, size))
        self.assertFalse(program.report("record", "emit", "lost"))
        program.do("alive")
        program.kill()
        heard = agent.rest()[-1]["source_seq"]
        self.start()
        self.assertGreater(self.accept().take()["source_seq"], heard)

    def test_a_crash_shows_whichever_record_is_damaged(self) -> None:
        self.listen()
        for notes in [], ["a"]:
            program = self.start()
            program.record("emit", *notes)
            program.kill()
            self.accept()
            whole = self.file.read_bytes()
            for at in 0, 12, whole.rindex(b"\n"), len(whole) - 3:
                self.file.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
                program = self.start()
                program.do("alive")
                program.kill()
                self.assertGreater(self.accept().rest()[-1]["source_seq"], len(notes))
            self.file.unlink()

    def test_a_recovery_begins_after_the_latest_action_and_not_the_latest_fix(self) -> None:
        program = self.start()
        time.sleep(0.02)
        began_ms = now_ms()
        program.record("emit", "a")
        time.sleep(0.02)
        program.record("position", "later")
        program.kill()
        program = self.start()
        program.report("note", "emit", "a", t=began_ms)
        program.do("recover")
        _, action, _, span, _ = self.drain(program, 3)
        self.assertEqual(span["from"], action["t"])

    def test_a_recovery_adds_just_the_actions_that_others_have_overtaken(self) -> None:
        program = self.start()
        time.sleep(0.4)
        last_ms = now_ms() - 20
        kept = [("kept", last_ms - ago) for ago in reversed(range(300))]
        for note, t_ms in kept:
            program.report("record", "emit", note, t=t_ms)
        program.kill()
        for language in DRIVERS:
            self.start(language).kill()
        program = self.start()
        missing = [("overtaken", last_ms - 200), ("other", last_ms - 1), ("twin", last_ms)]
        for note, t_ms in [*reversed(missing), *kept]:
            program.report("note", "collect" if note == "other" else "emit", note, t=t_ms)
        program.do("recover")
        *lines, span = self.drain(program, len(kept + missing) + 1)[1:-1]
        self.assertEqual([(line["note"], line["t"]) for line in lines], kept + missing)
        self.assertEqual(span["from"], last_ms - 256)

    def recover(self, kept: list[str], own_log: list[str]) -> tuple[list[str], bool]:
        """The notes that are sent, and whether doubt stays. All but `early` share a millisecond."""
        program = self.start()
        time.sleep(0.05)
        t_ms = now_ms() - 10

        def give(call: str, notes: list[str]) -> None:
            for note in notes:
                self.assertTrue(program.report(call, "emit", note, t=t_ms - (note == "early")))

        give("record", kept)
        program.kill()
        time.sleep(0.05)
        for language in DRIVERS:
            self.start(language).kill()
        program = self.start()
        began_ms = now_ms()
        give("note", own_log)
        lifts = [program.ask("recover") for _ in range(2)].count("ok")
        self.assertEqual(len(program.troubles), 2 - lifts)
        program.record("position", "last")
        self.listen()
        flushed = self.pool.submit(program.flush)
        agent = self.accept()
        lines = [agent.take()]
        while lines[-1]["type"] != "position":
            lines.append(agent.take())
        flushed.result()
        spans = [line for line in lines if line["type"] in ("recovered", "blind")]
        self.assertEqual([span["type"] for span in spans], ["recovered"] * lifts)
        self.assertTrue(all(span["from"] <= t_ms < began_ms <= span["until"] for span in spans))
        return [line["note"] for line in lines if line["type"] == "emit"], not lifts

    def test_record_keeps_every_twin_of_a_kept_action(self) -> None:
        program, t_ms = self.crash_after(lambda _: None)
        for notes in "a", "ab":
            for note in notes:
                program.report("record", "emit", note, t=t_ms)
            program.kill()
            program = self.start()
        self.assertEqual([line["note"] for line in self.drain(program, 3)[1:-1]], ["a", "a", "b"])

    def test_a_log_with_other_fields_than_were_kept_lifts_nothing(self) -> None:
        self.assertEqual(self.recover(["a"], ["b"]), (["a"], True))

    def test_a_log_that_leaves_kept_actions_out_lifts_nothing(self) -> None:
        self.assertEqual(self.recover(["early", "a"], ["a"]), (["early", "a"], True))

    def test_a_twin_that_is_recovered_first_is_stored(self) -> None:
        self.assertEqual(self.recover(["a"], ["b", "c", "a"]), (["a", "b", "c"], False))

    def test_a_whole_recovery_stores_twins_and_leaves_no_doubt(self) -> None:
        own_log = ["early", "a", "a", "b"]
        self.assertEqual(self.recover(["early", "a"], own_log), (own_log, False))

    def test_a_recovery_leaves_the_doubt_about_a_damaged_line(self) -> None:
        program = self.start()
        time.sleep(0.02)
        t_ms = now_ms()
        program.report("record", "collect", "a", t=t_ms)
        program.kill()
        self.start().kill()
        self.file.write_bytes(self.file.read_bytes().replace(b"imagery", b"imagerx"))
        time.sleep(0.3)
        program = self.start()
        program.report("note", "collect", "a", t=t_ms)
        program.do("recover")
        self.assertEqual(self.drain(program, 1)[1]["from"], t_ms + 300)

    def crash_after(self, last_words: Callable[[Program], object]) -> tuple[Program, int]:
        """The next run, and a time before those words."""
        program = self.start()
        time.sleep(0.02)
        t_ms = now_ms() - 10
        last_words(program)
        program.kill()
        return self.start(), t_ms

    def types(self, program: Program, count: int) -> list[str]:
        return [line["type"] for line in self.drain(program, count)[1:]]

    def test_a_recovery_gives_an_action_that_a_blind_has_overtaken(self) -> None:
        until_ms = now_ms() + 60_000
        program, t_ms = self.crash_after(
            lambda it: it.report("record", "blind", "b", until=until_ms)
        )
        program.report("note", "emit", "missed", t=t_ms)
        program.do("recover")
        self.assertEqual(self.types(program, 2), ["blind", "emit", "alive"])

    def test_a_missing_action_among_those_that_are_only_counted_is_doubt(self) -> None:
        program, t_ms = self.crash_after(lambda it: it.record("emit", "undated"))
        program.report("note", "emit", "missed", t=t_ms)
        program.report("note", "emit", "undated", t=t_ms + 5)
        self.assertEqual(program.ask("recover"), "error")
        blind = self.drain(program, 2)[2]
        self.assertEqual((blind["type"], blind["t"], blind["until"]), ("blind", t_ms, t_ms + 6))

    def test_a_log_that_has_each_counted_action_is_believed(self) -> None:
        program, t_ms = self.crash_after(lambda it: it.record("emit", "undated"))
        self.assertEqual(program.ask("recover"), "error")
        program.report("note", "emit", "undated", t=t_ms)
        program.do("recover")
        self.assertEqual(self.types(program, 2), ["emit", "recovered", "alive"])

    def test_a_recovery_records_the_logs_blind_and_leaves_it(self) -> None:
        program, t_ms = self.crash_after(lambda _: time.sleep(0.35))
        program.report("note", "blind", "b", t=t_ms, until=t_ms + 5)
        program.do("recover")
        _, blind, span, _ = self.drain(program, 2)
        self.assertEqual((blind["until"], span["from"]), (t_ms + 5, t_ms + 305))

    def logged_blinds(self, is_first_kept: bool) -> list[int]:
        """The ends of the blinds that are sent, where the log has two and the later was kept."""
        program = self.start()
        time.sleep(0.05)
        t_ms = now_ms() - 20
        for until_ms in [t_ms + 1] * is_first_kept + [t_ms + 9]:
            program.report("record", "blind", "b", t=t_ms, until=until_ms)
        program.kill()
        for language in DRIVERS:
            self.start(language).kill()
        program = self.start()
        for until_ms in t_ms + 1, t_ms + 9:
            program.report("note", "blind", "b", t=t_ms, until=until_ms)
        program.do("recover")
        self.listen()
        program.do("idle", 300)
        program.close()
        return [line["until"] - t_ms for line in self.accept().rest() if line["type"] == "blind"]

    def test_a_recovery_records_a_logged_blind_that_a_kept_one_outlasts(self) -> None:
        self.assertIn(1, self.logged_blinds(is_first_kept=False))

    def test_a_recovery_repeats_no_blind_if_all_were_kept(self) -> None:
        self.assertEqual(self.logged_blinds(is_first_kept=True), [1, 9])

    def test_a_recovery_leaves_a_blind_of_the_new_run(self) -> None:
        program, _ = self.crash_after(lambda _: None)
        until_ms = now_ms() + 5
        program.report("record", "blind", "b", until=until_ms)
        time.sleep(0.35)
        program.do("recover")
        self.assertEqual(self.drain(program, 2)[2]["from"], until_ms + 300)

    def test_recovered_speaks_only_for_its_own_run_and_leaves_the_crash_owed(self) -> None:
        program, t_ms = self.crash_after(lambda _: None)
        time.sleep(0.35)
        program.do("recovered", t_ms, now_ms())
        self.assertEqual(len(program.troubles), 1)
        self.assertGreaterEqual(self.drain(program, 1)[1]["from"], t_ms + 300)
        self.assertEqual(self.start().ask("crashed"), "1")

    @unittest.expectedFailure  # The agent's doubt may begin at the clean run's last word.
    def test_a_recovery_reaches_back_to_a_clean_stop(self) -> None:
        self.start().close()
        closed_ms = now_ms()
        time.sleep(0.05)
        program, _ = self.crash_after(lambda _: None)
        program.do("recover")
        self.assertLessEqual(self.drain(program, 1)[1]["from"], closed_ms)

    def test_a_recovery_may_follow_any_number_of_new_actions(self) -> None:
        program, t_ms = self.crash_after(lambda _: None)
        program.report("note", "emit", "missed", t=t_ms)
        for t_ms in (now_ms() for _ in range(300)):
            for call in "note", "record":
                program.report(call, "emit", "new", t=t_ms)
        self.assertEqual(program.ask("recover"), "ok")
        sent = self.drain(program, 302)[1:-1]
        self.assertEqual([line.get("note") for line in sent], ["new"] * 300 + ["missed", None])
        self.assertLess(sent[-1]["from"], sent[-2]["t"])

    def test_a_recovery_waits_for_the_record_of_this_runs_action(self) -> None:
        program, _ = self.crash_after(lambda _: None)
        time.sleep(0.02)
        t_ms = now_ms()
        program.report("note", "emit", "a", t=t_ms)
        self.assertEqual(program.ask("recover"), "error")
        program.report("record", "emit", "a", t=t_ms)
        program.do("recover")
        self.assertEqual(self.types(program, 2), ["emit", "recovered", "alive"])

    def test_a_crash_can_be_recovered_after_a_clean_run(self) -> None:
        program, t_ms = self.crash_after(lambda _: None)
        program.close()
        program = self.start()
        program.report("note", "emit", "missed", t=t_ms)
        program.do("recover")
        self.assertEqual(self.types(program, 2), ["emit", "recovered", "alive"])

    def test_no_start_is_clean_until_a_crash_has_been_recovered(self) -> None:
        self.start().kill()
        self.start().close()
        program = self.start()
        self.assertNotEqual(program.ask("crashed"), "0")
        program.do("recover")
        program.close()
        self.assertEqual(self.start().ask("crashed"), "0")

    def greeting_of(self, program: Program) -> Json:
        greeting = self.accept().take(b"")
        program.kill()
        return greeting

    def test_a_file_keeps_its_id_and_a_new_one_has_its_birth_time_in_another(self) -> None:
        self.listen()
        ids = []
        for _ in range(2):
            began_ms = now_ms()
            ids.append(self.greeting_of(self.start())["numbers_id"])
            self.assertTrue(began_ms <= int(ids[-1].split("-")[0]) <= now_ms())
            for language in DRIVERS:
                self.assertEqual(self.greeting_of(self.start(language))["numbers_id"], ids[-1])
            self.file.unlink()
        self.assertNotEqual(ids[0].split("-")[1], ids[1].split("-")[1])

    def test_a_file_of_the_last_release_is_older_than_all_if_an_agent_has_heard_it(self) -> None:
        self.listen()
        for unheard in 0, 1:
            self.write_file(b"N %d" % unheard, b"R 5 5 0 0 0 0 0", b"S 7 7 0 0 5")
            greeting = self.greeting_of(self.start())
            self.assertEqual(greeting["numbers_id"].startswith("0-"), not unheard)
            self.assert_numbers([greeting], 7)

    def test_a_first_run_vouches_for_the_time_before_it_once_it_has_recorded_that(self) -> None:
        before_ms = now_ms() - 5000
        program = self.start()
        program.report("note", "emit", "earlier", t=before_ms)
        self.assertEqual(program.ask("recover"), "error")
        program.report("record", "emit", "earlier", t=before_ms)
        program.do("recover")
        _, action, recovered, _ = self.drain(program, 2)
        self.assertEqual((action["t"], recovered["first_start"]), (before_ms, True))

    def test_a_later_run_does_not(self) -> None:
        self.start().close()
        program = self.start()
        program.do("recover")
        self.assertEqual(self.types(program, 0), ["alive"])

    def write_file(self, *bodies: bytes) -> None:
        self.file.parent.mkdir(exist_ok=True)
        self.file.write_bytes(b"".join(b"\n%08x %s" % (zlib.crc32(one), one) for one in bodies))

    def leave_a_fast_clocks_file(self, acted: bool) -> None:
        """As after a clean run under a clock that was an hour fast."""
        fast_ms = now_ms() + 3_600_000
        self.write_file(
            b"R %d %d 0 0 0 %d 0" % (fast_ms, fast_ms, fast_ms * acted), b"S 0 0 0 0 %d" % fast_ms
        )

    def test_a_fast_clock_of_an_earlier_run_holds_up_no_recovery(self) -> None:
        self.leave_a_fast_clocks_file(acted=False)
        program, t_ms = self.crash_after(lambda _: None)
        program.report("note", "emit", "missed", t=t_ms)
        program.do("recover")
        self.assertEqual(self.types(program, 2), ["emit", "recovered", "alive"])

    def test_a_missing_action_behind_those_of_a_fast_clock_is_doubt(self) -> None:
        self.leave_a_fast_clocks_file(acted=True)
        program, t_ms = self.crash_after(lambda _: None)
        program.report("note", "emit", "missed", t=t_ms)
        self.assertEqual(program.ask("recover"), "error")
        self.assertEqual(self.types(program, 1), ["blind", "alive"])

    def test_a_blind_of_an_earlier_run_hides_no_action_from_a_recovery(self) -> None:
        program = self.start()
        program.report("record", "blind", "b", until=now_ms() + 60_000)
        program.close()
        program, t_ms = self.crash_after(lambda _: None)
        program.report("note", "emit", "missed", t=t_ms)
        program.do("recover")
        self.assertEqual(self.types(program, 2), ["blind", "emit", "alive"])

    def test_a_forks_refused_record_is_doubt_from_its_own_time(self) -> None:
        program = self.start()
        lost_ms = now_ms() - 5000
        self.assertFalse(program.report("fork\trecord", "emit", "lost", t=lost_ms))
        program.record("emit", "b")
        line = self.drain(program, 2)[1]
        self.assertEqual((line["type"], line["t"]), ("blind", lost_ms))

    def test_a_recovery_begins_after_the_programs_own_blind(self) -> None:
        program = self.start()
        time.sleep(0.05)
        until_ms = now_ms()
        program.report("record", "blind", "a", t=until_ms - 20, until=until_ms)
        program.kill()
        time.sleep(0.35)
        for language in DRIVERS:
            self.start(language).kill()
        program = self.start()
        program.do("recover")
        self.assertEqual(self.drain(program, 2)[2]["from"], until_ms + 300)

    def test_recovered_lifts_the_programs_own_blind_only_if_it_begins_within_that(self) -> None:
        program = self.start()
        time.sleep(0.05)
        until_ms = now_ms()
        program.report("record", "blind", "a", t=until_ms - 20, until=until_ms)
        time.sleep(0.35)
        program.do("recovered", until_ms, now_ms())
        program.do("recovered", until_ms - 20, until_ms)
        starts = [line["from"] - until_ms for line in self.drain(program, 3)[2:-1]]
        self.assertEqual(starts, [300, -20])

    def test_it_vouches_for_no_clock_and_no_fix_from_before_its_run(self) -> None:
        before_ms = now_ms() - 100
        program = self.start()
        program.report("record", "collect", "recovered", t=before_ms)
        _, line, alive = self.drain(program, 1)
        self.assertEqual((line.get("clock_set"), alive.get("still")), (None, False))

    def test_what_a_forked_process_records_is_refused_and_is_doubt(self) -> None:
        program = self.start()
        self.assertFalse(program.report("fork\trecord", "emit", "lost"))
        program.record("emit", "b")
        self.assert_numbers(self.drain(program, 1), 1, 2, 2)

    def test_it_vouches_for_the_clock_since_the_program_began(self) -> None:
        program = self.start()
        before_ms = now_ms()
        time.sleep(0.05)
        program.do("reopen")
        program.report("record", "collect", "early", t=before_ms)
        _, line, alive = self.drain(program, 1)
        self.assertEqual((line.get("clock_set"), alive.get("still")), (0, False))

    def test_what_a_fork_records_after_the_close_is_doubt_in_the_next_run(self) -> None:
        for language in DRIVERS:
            self.assertFalse(self.start(language).report("orphan\trecord", "emit", "lost"))
        self.assert_numbers(self.drain(self.start(), 0), len(DRIVERS), len(DRIVERS))

    def test_a_forked_process_holds_no_lock(self) -> None:
        program = self.start()
        program.ask("fork", "crashed")
        program.kill()
        self.assertTrue(self.start().opened)

    def test_nothing_is_sent_or_done_before_it_is_synced(self) -> None:
        failing = self.work / "failing"
        with mock.patch.dict(
            os.environ,
            LD_PRELOAD=str(CLIENTS / "failing_sync.so"),
            ASAN_OPTIONS="verify_asan_link_order=0",
            FAIL_SYNC_IF=str(failing),
        ):
            program, agent = self.first(1000)
        failing.touch()
        self.assertFalse(program.report("act", "collect", "not done"))
        self.assertFalse(program.report("record", "position", "lost"))
        failing.unlink()
        program.record("position", "kept")
        line = agent.take()
        self.assertEqual((line["note"], line["source_seq"], program.done), ("kept", 2, {}))
        program.close()

    def test_a_hung_agent_stops_nothing_and_the_file_shrinks_afterwards(self) -> None:
        self.listen()
        program = self.start()
        agent = self.accept()
        program.record("emit", *["x" * 2000] * 300)
        program.do("alive")
        flushed = self.pool.submit(program.flush)
        self.assert_numbers([agent.take() for _ in range(301)], *range(301))
        flushed.result()
        self.assertLess(self.file.stat().st_size, 70_000)
        program.close()

    def test_it_says_how_far_the_clock_was_set_on_this_boot(self) -> None:
        program = self.start()
        program.record("emit", "this boot", "another")
        program.close()

        def set_clock(words: list[bytes]) -> None:
            words[3] = b"%d" % (int(words[3]) - 5000)
            words[4] = words[4] if words[1] == b"1" else b"another-boot"

        self.edit(set_clock)
        greeting, line, other, alive = self.drain(self.start(), 2)
        self.assertAlmostEqual(greeting["clock_set"], 5000, delta=5)
        self.assertAlmostEqual(line["clock_set"], 5000, delta=5)
        self.assertFalse("clock_set" in other or "clock_set" in alive)

    def test_it_says_how_far_the_clock_was_set_since_a_birth_on_this_boot(self) -> None:
        def set_clock(words: list[bytes]) -> None:
            words[1] = b"%d" % (int(words[1]) - 5000)

        def boot(words: list[bytes]) -> None:
            words[2] = b"another-boot"

        self.listen()
        self.assertEqual(self.greeting_of(self.start())["numbers_clock_set"], 0)
        self.edit(set_clock, b"B")
        for language in DRIVERS:
            greeting = self.greeting_of(self.start(language))
            self.assertAlmostEqual(greeting["numbers_clock_set"], 5000, delta=5)
        self.edit(boot, b"B")
        self.assertNotIn("numbers_clock_set", self.greeting_of(self.start()))

    def test_it_acts_only_after_the_reply(self) -> None:
        program, agent = self.first(20_000)
        acted = self.act(program, "a")
        agent.take(b"")
        time.sleep(0.1)
        replied_ms = now_ms()
        agent.reply(RECORDED)
        self.assertTrue(acted.result())
        self.assertGreaterEqual(program.done["a"], replied_ms)
        program.close()

    def test_it_does_not_act_on_a_refusal_or_a_lost_connection_nor_resend_that(self) -> None:
        program, agent = self.first(20_000)
        for reply in REFUSED, b"", RETRY, b"nonsense\n":
            acted = self.act(program, "a")
            if reply in (RETRY, b"nonsense\n"):
                agent = self.accept()
                self.assertTrue(agent.take()["records_first"])
            self.assertEqual(agent.take(reply)["type"], "collect")
            if reply == REFUSED:
                self.assertNotIn("acting", agent.take())
            else:
                agent.close()
            self.assertFalse(acted.result())
        program.kill()
        self.assertEqual(program.done, {})
        self.start(first=True)
        self.assert_numbers([self.accept().take()], 4)

    def test_it_does_not_act_late_nor_on_the_reply_to_an_earlier_line(self) -> None:
        program, agent = self.first(500)
        acted = self.act(program, "late")
        agent.take(b"")
        program.process.send_signal(signal.SIGSTOP)
        agent.reply(RECORDED)
        time.sleep(0.5)
        program.process.send_signal(signal.SIGCONT)
        self.assertFalse(acted.result())
        self.assertNotIn("acting", agent.take())
        acted = self.act(program, "unanswered")
        self.assertEqual(agent.take(b"")["note"], "unanswered")
        self.assertFalse(acted.result())
        acted = self.act(program, "refused")
        agent.reply(RECORDED)
        self.assertNotIn("acting", agent.take())
        self.assertEqual(agent.take(REFUSED)["note"], "refused")
        self.assertFalse(acted.result())
        self.assertEqual(program.done, {})
        program.close()

    def test_an_action_that_overruns_is_doubt(self) -> None:
        program, agent = self.first(1000)
        acted = self.act(program, "slow", delay_ms=1100)
        action, blind = agent.take(), agent.take()
        self.assertTrue(acted.result())
        self.assertEqual((blind["type"], len(program.troubles)), ("blind", 1))
        self.assertAlmostEqual(blind["t"], action["t"], delta=5)
        self.assertGreaterEqual(blind["until"], program.done["slow"])
        self.assertNotIn("acting", blind)
        program.close()

    def test_an_action_is_named_until_a_line_at_its_end_that_claims_no_place(self) -> None:
        program, agent = self.first(20_000)
        acted = self.act(program, "a", delay_ms=100)
        action, end = agent.take(), agent.take()
        self.assertTrue(acted.result())
        self.assertEqual(action["acting"], action["t"])
        self.assertEqual((end["type"], end["still"], end["records_first"]), ("alive", False, True))
        self.assertNotIn("acting", end)
        self.assertGreaterEqual(end["t"], program.done["a"])
        program.kill()
        self.assertNotIn("interrupted", self.greeting_of(self.start(first=True)))

    def test_each_run_tells_of_an_interrupted_action_until_that_is_answered(self) -> None:
        program, agent = self.first(20_000)
        acted = self.act(program, "a", delay_ms=20_000)
        agent.take()
        program.process.kill()
        self.assertIsInstance(acted.exception(), DiedError)
        for language in DRIVERS:
            self.assertIs(self.greeting_of(self.start(language, first=True))["interrupted"], True)
        self.drain_again(self.start(first=True))
        self.assertNotIn("interrupted", self.greeting_of(self.start(first=True)))

    def drain_again(self, program: Program) -> None:
        self.accept().take()
        program.flush()
        program.close()

    def test_with_no_agent_it_neither_acts_nor_takes_a_number(self) -> None:
        program = self.start(first=True, tolerance_ms=50)
        self.assertFalse(program.report("act", "collect", "a"))
        self.assertEqual(program.done, {})
        self.assert_numbers(self.drain(program, 0), 0, 0)

    def test_an_action_that_breaks_the_promise_is_refused_and_is_doubt(self) -> None:
        program, agent = self.first(250)
        self.assertFalse(program.report("record", "collect", "a"))
        program.do("alive")
        alive = agent.take()
        self.assertEqual((alive["source_seq"], alive.get("records_first")), (1, None))
        program.close()

    def test_end_follows_the_last_line(self) -> None:
        program = self.start()
        from_ms = now_ms()
        program.do("recovered", from_ms, from_ms + 4)
        self.listen()
        ended = self.pool.submit(program.do, "end", 20_000)
        agent = self.accept()
        _, recovered, end = agent.take(), agent.take(), agent.take()
        ended.result()
        span = [recovered[name] for name in ("type", "from", "until")]
        self.assertEqual(span, ["recovered", from_ms, from_ms + 4])
        self.assertEqual((end["type"], end["source_seq"]), ("end", 1))
        program.close()

    def test_a_bad_or_busy_name_is_refused(self) -> None:
        self.assertTrue(self.start().opened)
        for name in "main", "", "../x", 'a"b', "x" * 65:
            program = self.start(name=name)
            self.assertFalse(program.opened, name)
            program.close()


class Python(Cases):
    language = "python"

    def run_script(self, script: str, first: bool = False) -> None:
        opening = f"""
            import asyncio, os, signal, sys
            from jigsaw_robot import Source
            source = Source("main", socket="{self.work}/s", folder="{self.file.parent}",
                            concerns=["emit"], records_first={first}, tolerance_ms=1000)
        """
        command = [sys.executable, "-B", "-c", textwrap.dedent(opening) + textwrap.dedent(script)]
        subprocess.run(command, env={"PYTHONPATH": str(CLIENTS / "site")}, check=True, timeout=60)

    def interrupt_a_sync(self, then: str) -> None:
        self.run_script(f"""
            def stop(*_):
                source.record("off")
                source.flush(0.1)
                source.close()
                {then}

            def sync_once(file):
                os.fdatasync = os.fsync
                signal.raise_signal(signal.SIGTERM)

            signal.signal(signal.SIGTERM, stop)
            os.fdatasync = sync_once
            source.record("emit", amount=1)
        """)

    def test_a_signal_handlers_calls_follow_the_one_that_it_has_interrupted(self) -> None:
        self.interrupt_a_sync(then="return")
        lines = self.drain(self.start(), 2)
        self.assertEqual([line["type"] for line in lines[1:3]], ["emit", "off"])
        self.assert_numbers(lines, 0, 1, 2, 2)

    def test_a_signal_handler_that_exits_leaves_doubt_for_that_call(self) -> None:
        self.interrupt_a_sync(then="sys.exit(0)")
        self.assert_numbers(self.drain(self.start(), 1), 1, 2, 2)

    def test_a_signal_handlers_record_has_the_time_of_its_call(self) -> None:
        self.run_script("""
            import time
            signal.signal(signal.SIGALRM, lambda *_: source.record("emit", called=time.time()))
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            source.end(2)
        """)
        line = self.drain(self.start(), 1)[1]
        self.assertAlmostEqual(line["t"], line["called"] * 1000, delta=1000)

    def test_an_action_that_is_awaited_is_timed_to_its_end(self) -> None:
        script = """
            async def main():
                assert await source.act(lambda: asyncio.sleep(0, "done"), "emit") == "done"
                await source.act(lambda: asyncio.sleep(1.1), "emit")
                await source.act(lambda: asyncio.ensure_future(asyncio.sleep(1.1)), "emit")
                source.end(20)

            asyncio.run(main())
        """
        self.listen()
        ran = self.pool.submit(self.run_script, script, first=True)
        agent = self.accept()
        for type in "alive", "emit", "alive", "emit", "blind", "emit", "blind", "end":
            self.assertEqual(agent.take()["type"], type)
        ran.result()

    def lines_of(self, script: str) -> list[tuple[str, bool]]:
        """The type of each line until the hang-up, and whether it names an open action."""
        self.listen()
        ran = self.pool.submit(self.run_script, script, first=True)
        agent = self.accept()
        lines = [agent.take(), agent.take(), *agent.rest()]
        ran.result()
        return [(line["type"], "acting" in line) for line in lines[1:]]

    def test_each_line_during_an_action_names_it_and_a_close_waits_for_its_end(self) -> None:
        lines = self.lines_of("""
            def deed():
                source.record("position", lat=1, lon=2)
                source.alive()
                source.close()

            source.act(deed, "emit")
        """)
        self.assertEqual(
            lines, [("emit", True), ("position", True), ("alive", True), ("alive", False)]
        )

    def test_an_action_that_is_cancelled_before_its_first_step_ends(self) -> None:
        lines = self.lines_of("""
            async def main():
                task = asyncio.ensure_future(source.act(lambda: asyncio.sleep(5), "emit"))
                task.cancel()
                await asyncio.wait([task])

            asyncio.run(main())
            os._exit(0)
        """)
        self.assertEqual(lines, [("emit", True), ("alive", False)])

    def test_a_connection_that_it_leaves_during_an_action_stays_open_until_the_end(self) -> None:
        script = """
            source.act(lambda: source.idle(1.5), "emit")
            source.flush(20)
        """
        self.listen()
        ran = self.pool.submit(self.run_script, script, first=True)
        left = self.accept()
        _, action, _ = left.take(), left.take(), left.take(RETRY)
        hung_up = self.enterContext(ThreadPoolExecutor(1)).submit(lambda: (left.rest(), now_ms()))
        again = self.accept()
        while (line := again.take())["type"] == "alive":
            self.assertEqual(line["acting"], action["t"])
        ran.result()
        self.assertGreaterEqual(hung_up.result()[1], action["t"] + 1500)


class C(Cases):
    language = "c"


if __name__ == "__main__":
    unittest.main(defaultTest=["Python", "C"])
