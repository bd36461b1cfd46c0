"""The connection to the agent: greets, sends the outbox in order, and takes the replies."""

from __future__ import annotations

import json
import select
import socket
from collections import deque
from itertools import islice
from typing import Callable, NamedTuple

from ._clock import boot_id, now_and_lead_ms, uptime_ms
from ._outbox import WINDOW, Line, Outbox

_REDIAL_MS = 50
_RETRY_MS = 1000
JITTER_MS = 3  # Two readings of an unchanged lead differ by at most this.


def encode(fields: dict[str, object]) -> str:
    return json.dumps(fields, separators=(",", ":"), allow_nan=False)


def _clock_set_ms(lead_ms: int) -> int:
    """By how much the clock has been set since it had that lead, in this boot."""
    set_ms = now_and_lead_ms()[1] - lead_ms
    return set_ms if abs(set_ms) > JITTER_MS else 0


class _Sent(NamedTuple):
    number: int
    kept: bool = False
    promises: bool = False
    greets: bool = False


class Link:
    """Only `exchange` waits, and for no longer than it is told."""

    def __init__(
        self,
        path: str,
        outbox: Outbox,
        about: dict[str, object],
        records_first: bool,
        on_trouble: Callable[[str], object],
    ) -> None:
        self.boot = boot_id()
        self.accepted = False  # Whether the latest reply said `recorded`.
        self.would_break: dict[str, str] | None = None  # The same for its `would_break`.
        self.promised = False  # Whether it has accepted `records_first` on this connection.
        self.has_fix = False  # Only since a fix of this run can it say "not moved".
        self.acting_ms = 0  # The time of the earliest open action, which each new line names.
        self._told_acting_ms = 0  # What the last line on this connection has named.
        # To the agent a hang-up ends the action, so these stay open until that is over.
        self._left_sockets: list[socket.socket] = []
        self._path = path
        self._outbox = outbox
        self._about = about
        self._records_first = records_first
        self._on_trouble = on_trouble
        self._socket: socket.socket | None = None
        self._dials_at_ms = 0
        self._waited_through = 0  # The last number that was taken before this connection.
        self._greeted = False
        self._awaited: deque[_Sent] = deque()
        self._lines_in_flight = 0
        self._unwritten = self._unread = b""

    def is_idle(self) -> bool:
        return self._socket is not None and not self._awaited and not self._outbox.lines

    def awaits_reply(self) -> bool:
        return bool(self._awaited)

    def say(self, type: str, may_be_still: bool = True) -> None:
        """A sign of life vouches for all before it, so it is left out while lines wait."""
        caught_up = self._lines_in_flight == len(self._outbox.lines)
        has_room = len(self._awaited) < WINDOW
        if self._socket and caught_up and has_room and self._outbox.may_tell_last():
            self._sign(type, self._outbox.last, None, may_be_still)

    def send_once(self, number: int, text: str) -> None:
        self._queue(text, None, _Sent(number), self.acting_ms)

    def tell_of_actions(self) -> None:
        """Call it when `acting_ms` has changed because an action is over."""
        self.exchange()
        if not self.acting_ms:
            self._close_left_sockets()

    def close(self) -> None:
        self.hang_up()
        self._close_left_sockets()

    def _close_left_sockets(self) -> None:
        while self._left_sockets:
            self._left_sockets.pop().close()

    def exchange(self, wait_ms: int = 0) -> None:
        try:
            if not self._socket:
                self._dial()
            if not self._socket:
                select.poll().poll(min(wait_ms, _REDIAL_MS))
                return
            self._write(self._socket)
            ready = select.poll()
            ready.register(self._socket, select.POLLIN | (select.POLLOUT if self._unwritten else 0))
            if any(events & ~select.POLLOUT for _, events in ready.poll(wait_ms)):
                self._read(self._socket)
        except (OSError, ValueError):
            self.hang_up()
        except BaseException:  # A signal's, after which replies may not match their lines.
            self.hang_up()
            raise

    def hang_up(self) -> None:
        if self._socket and self.acting_ms:
            self._left_sockets.append(self._socket)
        elif self._socket:
            self._socket.close()
        self._socket = None
        self.promised = False
        self._awaited.clear()
        self._lines_in_flight = 0
        self._unwritten = self._unread = b""

    def _dial(self) -> None:
        if uptime_ms() < self._dials_at_ms:
            return
        self._dials_at_ms = uptime_ms() + _REDIAL_MS
        if not self._outbox.lines and not self._outbox.may_tell_last():
            return
        try:
            self._socket = socket.socket(socket.AF_UNIX)
            self._socket.setblocking(False)
            self._socket.connect(self._path)
        except OSError:
            if self._socket:
                self._socket.close()
            self._socket = None
            return
        self._waited_through = self._outbox.last
        self._greeted = False
        if self._outbox.lines:
            first = self._outbox.lines[0]
            self._sign("alive", first.number - 1, first)
        else:
            self._sign("alive", self._outbox.last, None)

    def _sign(
        self, type: str, number: int, dated_by: Line | None, may_be_still: bool = True
    ) -> None:
        t_ms = dated_by.t_ms if dated_by else now_and_lead_ms()[0]
        fields = {"type": type, **self._about, "source_seq": number, "t": t_ms}
        # The promise would excuse a skipped number, so it waits until the agent has seen that.
        promises = self._records_first and self._outbox.answered >= self._outbox.lost
        if promises:
            fields["records_first"] = True
        if type == "alive" and not (self.has_fix and may_be_still):
            fields["still"] = False
        if acting_ms := (dated_by and dated_by.acting_ms()) or self.acting_ms:
            fields["acting"] = acting_ms
        greets, self._greeted = not self._greeted, True
        if greets:
            fields["numbers_id"] = self._outbox.numbers_id
        if greets and self._outbox.birth_lead_ms is not None:
            fields["numbers_clock_set"] = _clock_set_ms(self._outbox.birth_lead_ms)
        if greets and self._outbox.interrupted:
            fields["interrupted"] = True
        if greets and not dated_by:
            fields["clock_set"] = 0  # Or the agent may take this time for a kept line's.
        sent = _Sent(number, promises=promises, greets=greets)
        self._queue(encode(fields), dated_by, sent, acting_ms)

    def _queue(self, text: str, dated_by: Line | None, sent: _Sent, acting_ms: int) -> None:
        self._told_acting_ms = acting_ms
        if dated_by and dated_by.boot == self.boot:
            set_ms = _clock_set_ms(dated_by.lead_ms)
            # A 0 tells the agent that a line which has waited can be trusted.
            if set_ms or dated_by.number <= self._waited_through:
                text = f'{text[:-1]},"clock_set":{set_ms}}}'
        self._unwritten += text.encode() + b"\n"
        self._awaited.append(sent)

    def _write(self, agent: socket.socket) -> None:
        for line in islice(self._outbox.lines, self._lines_in_flight, WINDOW):
            self._queue(line.text, line, _Sent(line.number, kept=True), line.acting_ms())
            self._lines_in_flight += 1
        if self._told_acting_ms not in (0, self.acting_ms):
            # The program has not asked for this line, so it says nothing of the position.
            self.say("alive", may_be_still=False)
        try:
            if self._unwritten:
                written = agent.send(self._unwritten, socket.MSG_NOSIGNAL)
                self._unwritten = self._unwritten[written:]
        except (BlockingIOError, BrokenPipeError):
            pass  # An agent that has gone may have left replies, after which reading ends.

    def _read(self, agent: socket.socket) -> None:
        received = agent.recv(1 << 16)
        *replies, self._unread = (self._unread + received).split(b"\n")
        answered = self._outbox.answered
        refusals = []
        try:
            for reply in map(json.loads, replies):
                if not self._awaited or not isinstance(reply, dict) or "recorded" not in reply:
                    raise ValueError("not a reply")
                if reply.get("retry"):
                    self._dials_at_ms = uptime_ms() + _RETRY_MS
                    raise ConnectionError("not now")
                sent = self._awaited.popleft()
                self._lines_in_flight -= sent.kept
                self.accepted = reply["recorded"] is True
                self.would_break = reply.get("would_break")
                if self.accepted and sent.greets:
                    self._outbox.note_interruption_heard()
                if self.accepted:
                    self.promised |= sent.promises
                elif not self.would_break:
                    refusals.append(f"the agent refused line {sent.number}: {reply.get('error')}")
                if sent.kept or self.accepted or self.would_break:
                    answered = max(answered, sent.number)
        finally:
            self._outbox.forget_through(answered)
            for refusal in refusals:
                self._on_trouble(refusal)
        if not received:
            raise ConnectionError("the agent has hung up")
