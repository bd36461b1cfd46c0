"""A source's numbers and unanswered lines, in the file that robot-clients/README.md describes."""

from __future__ import annotations

import contextlib
import errno
import fcntl
import json
import os
import re
import zlib
from collections import deque
from pathlib import Path
from typing import NamedTuple

from ._clock import boot_id, now_and_lead_ms
from ._recovery import Recovery, key_of

# The agent knows a source's last 1,024 lines exactly. After a power cut the lines that are sent
# again are those in flight and those whose answers were not synced, so both stay well below that.
WINDOW = 256
_SLACK_BYTES = 1 << 16


class Line(NamedTuple):
    number: int
    t_ms: int
    lead_ms: int
    boot: str
    text: str

    def encode(self) -> bytes:
        return _frame("L", *self)

    def acting_ms(self) -> int:
        """The time of the action that was open when the line was kept, or 0."""
        named = re.search(r',"acting":(\d+)}$', self.text)
        return int(named[1]) if named else 0

    def has_type(self, type: str) -> bool:
        return self.text.startswith(f'{{"type":"{type}"')

    def bounds_recovery_ms(self) -> int:
        """A recovery must not give an action again, nor lift a `blind` of the program's own."""
        fields = json.loads(self.text)
        if fields["type"] == "blind":
            until_ms = fields.get("until")
            return until_ms if isinstance(until_ms, int) else now_and_lead_ms()[0]
        return 0 if fields["type"] in ("position", "off", "recovered") else self.t_ms


def _frame(*words: object) -> bytes:
    """The newline comes first, so a torn record cannot spoil the next one."""
    body = " ".join(map(str, words)).encode()
    return b"\n%08x %s" % (zlib.crc32(body), body)


def _draw_id(born_ms: int) -> str:
    return f"{born_ms}-{os.urandom(8).hex()}"


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class Outbox:
    def __init__(self, folder: Path, name: str, max_bytes: int) -> None:
        self.lines: deque[Line] = deque()
        self.last = 0  # The last number that was taken.
        self.answered = 0  # The agent knows of every number up to this one.
        self.lost = 0  # The last number that stands for something unrecorded.
        self.exposed = False  # Whether a crash now could hide an action.
        self.latest_ms = 0  # Of the latest action or `blind`.
        self.recovery = Recovery()
        self.numbers_id = ""  # The file's birth time and a random part.
        self.birth_lead_ms: int | None = None  # The clock's lead then, if that was in this boot.
        self.acting = False  # Whether an action of this run may have begun and not ended.
        self.interrupted = False  # The same of an earlier run, until the agent has heard that.
        self.is_new = False  # This run has made the file, and has not vouched for the time before.
        self.before_birth = 0  # How many of its actions and blinds are from before that.
        self._last_is_stored = True
        self._max_bytes = max_bytes
        self._kept_bytes = self._file_bytes = self._recovery_bytes = self._unsynced_answers = 0
        self._path = folder.absolute() / f"{name}.lines"
        self._file = -1
        folder.mkdir(mode=0o700, exist_ok=True)
        _sync_folder(folder / "..")
        self._lock = os.open(folder / f"{name}.lock", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._load()
        except OSError as error:
            self.close()
            if error.errno == errno.EWOULDBLOCK:
                raise OSError(errno.EBUSY, "the source is open already", str(self._path)) from None
            raise

    def _load(self) -> None:
        """Leaves out damaged records. The numbers that are then missing tell the agent."""
        if not self._path.exists():
            self.is_new = True
            return
        lines = []
        dated_number, has_recovery = 0, False
        damaged = has_hole = was_unheard = False
        self.exposed = ends_damaged = True  # Until a record says otherwise.
        for record in self._path.read_bytes().split(b"\n"):
            ends_damaged = record[:9] != b"%08x " % zlib.crc32(record[9:])
            if ends_damaged:
                damaged |= bool(record)
                continue
            has_hole = damaged
            kind, *words = record[9:].decode(errors="replace").split(" ", 5)
            if kind == "L":
                line = Line(int(words[0]), int(words[1]), int(words[2]), words[3], words[4])
                lines.append(line)
                self._count(line, line.number == dated_number)
            elif kind == "T":
                dated_number = int(words[0])
                continue
            elif kind == "I":
                self.numbers_id = words[0]
            elif kind == "B" and words[1] == boot_id():
                self.birth_lead_ms = int(words[0])
            elif kind == "A":
                self.interrupted = words == ["1"]
            elif kind == "N":  # Only 0.7.0 wrote it.
                was_unheard = words == ["1"]
            elif kind == "R":
                self.recovery, has_recovery = Recovery([*map(int, record[11:].split())]), True
            elif kind == "S":
                self.last, self.answered, self.lost, exposed, self.latest_ms = map(int, words)
                self.exposed = bool(exposed)
            dated_number = 0
        self.interrupted |= damaged
        if not self.numbers_id and not (damaged or was_unheard):
            self.numbers_id = _draw_id(0)  # An earlier release made the file, at a time not known.
        if has_hole:  # An action that counts as kept may be gone, so its doubt must stay.
            self.recovery.blind_ms = self.latest_ms
        if has_hole or not has_recovery:
            self.recovery.begin_after(self.latest_ms)
        if ends_damaged and self.exposed:
            # The agent may know the numbers that were there, and must not know the crash's. No run
            # takes as many as the clock has milliseconds.
            self.last += now_and_lead_ms()[0]
        self.lines.extend(line for line in lines if line.number > self.answered)
        self._kept_bytes = sum(len(line.text) for line in self.lines)

    def begin_run(self, now_ms: int, lead_ms: int) -> None:
        recovery = self.recovery
        if not self.numbers_id:
            self.numbers_id, self.birth_lead_ms = _draw_id(now_ms), lead_ms
        if not self.exposed and not recovery.owed:
            recovery.start_clean(now_ms)
            self.latest_ms = max(recovery.after_ms, recovery.blind_ms)
        elif not self.exposed or not self.latest_ms:
            self.latest_ms = max(self.latest_ms, now_ms)
            if not recovery.owed:
                recovery.begin_after(self.latest_ms)
        if self.exposed:
            self.last = self.lost = self.last + 1
            recovery.owed = 1

    def keep(self, line: Line, dated: bool) -> None:
        """It has the next number, and is synced on return. `dated`: the program gave its `t`."""
        if self._kept_bytes + len(line.text) > self._max_bytes:
            raise OSError(errno.ENOBUFS, "too many lines are unanswered", str(self._path))
        dated = dated and not line.has_type("blind") and line.bounds_recovery_ms() > 0
        self._append((_frame("T", line.number) if dated else b"") + line.encode(), sync=True)
        self.lines.append(line)
        self._kept_bytes += len(line.text)
        self._count(line, dated)

    def _count(self, line: Line, dated: bool) -> None:
        self.last = max(self.last, line.number)
        bound_ms = line.bounds_recovery_ms()
        self.latest_ms = max(self.latest_ms, bound_ms)
        self.before_birth += bound_ms > 0 and line.t_ms < self.recovery.since_ms
        if line.has_type("blind"):
            self.recovery.remember_blind(bound_ms)
        elif bound_ms:
            self.recovery.remember(key_of(line.t_ms, line.text))
            if not dated:  # The program's log has another time for it.
                self.recovery.count_through(line.t_ms)

    def note_interruption_heard(self) -> None:
        if self.interrupted:
            self.interrupted = False
            self._store_acting()

    def note_actions_over(self) -> None:
        self.acting = False
        self._store_acting()

    def _store_acting(self) -> None:
        # A note that stays costs doubt only if the agent, too, has missed the action's end.
        with contextlib.suppress(OSError):
            self._append(self._state(), sync=False)

    def note_recovered(self) -> None:
        self.recovery.owed = 0
        with contextlib.suppress(OSError):  # A failure only asks for the recovery again.
            self.rewrite()

    def skip(self) -> None:
        """Leaves a number out, for which the agent records doubt since the source's last word."""
        self._last_is_stored = False
        self.last = self.lost = self.last + 1
        self.may_tell_last()

    def may_tell_last(self) -> bool:
        """A crash skips the number after the stored one, which shows only if the agent lacks it."""
        if not self._last_is_stored:
            with contextlib.suppress(OSError):
                self.save()
        return self._last_is_stored or not self.exposed

    def forget_through(self, number: int) -> None:
        self.answered = max(self.answered, number)
        count = len(self.lines)
        while self.lines and self.lines[0].number <= number:
            self._kept_bytes -= len(self.lines.popleft().text)
        self._unsynced_answers += count - len(self.lines)
        # A failure costs only repeats, which the agent knows.
        with contextlib.suppress(OSError):
            if self._file_bytes > 3 * (self._kept_bytes + self._recovery_bytes) + _SLACK_BYTES:
                self.rewrite()
            elif count != len(self.lines):
                self._append(self._state(), sync=self._unsynced_answers >= WINDOW)

    def save(self) -> None:
        self._append(self._state(), sync=True)

    def rewrite(self) -> None:
        content = b"".join(line.encode() for line in self.lines)
        if self.birth_lead_ms is not None:
            content += _frame("B", self.birth_lead_ms, boot_id())
        recovery = _frame("R", *self.recovery.numbers())
        content += _frame("I", self.numbers_id) + recovery + self._state()
        draft = self._path.with_suffix(".draft")
        file = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        try:
            self._write(file, content, 0)
            os.fsync(file)
            draft.replace(self._path)
            file, self._file = self._file, file
        finally:
            if file >= 0:
                os.close(file)
        self._file_bytes, self._recovery_bytes = len(content), len(recovery)
        _sync_folder(self._path.parent)
        self._unsynced_answers = 0

    def close(self) -> None:
        for descriptor in (self._file, self._lock):
            if descriptor >= 0:
                os.close(descriptor)
        self._file = self._lock = -1

    def _state(self) -> bytes:
        numbers = self.last, self.answered, self.lost, int(self.exposed), self.latest_ms
        return _frame("A", int(self.acting or self.interrupted)) + _frame("S", *numbers)

    def _append(self, record: bytes, sync: bool) -> None:
        try:
            self._write(self._file, record, self._file_bytes)
            if sync:
                os.fdatasync(self._file)
                self._unsynced_answers = 0
                self._last_is_stored = True
        except BaseException:
            # The caller is told that it is not kept, so it must not come back after a restart.
            with contextlib.suppress(OSError):
                os.ftruncate(self._file, self._file_bytes)
            raise
        self._file_bytes += len(record)

    @staticmethod
    def _write(file: int, content: bytes, offset: int) -> None:
        done = 0
        while done < len(content):
            done += os.pwrite(file, content[done:], offset + done)
