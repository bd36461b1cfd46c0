"""What a robot's program calls."""

from __future__ import annotations

import contextlib
import inspect
import logging
import os
import re
import threading
import time
import weakref
from collections import deque
from pathlib import Path
from typing import (
    Any,
    Awaitable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    NamedTuple,
    Sequence,
    TypeVar,
    cast,
)

from ._clock import now_and_lead_ms, uptime_ms
from ._events import NOT_ACTIONS, check, is_fix, text_of
from ._forks import LOSS, map_loss_flag
from ._link import JITTER_MS, Link
from ._outbox import Line, Outbox
from ._own_log import compare
from ._recovery import MOST_AHEAD_MS

_T = TypeVar("_T")
_ALIVE_MS = 250
_MAX_PATH_BYTES = 107
_CLEARANCE_MS = 300  # The agent widens a span a little, which must not reach a `blind` before it.
_UNMATCHED = (
    "the log cannot be matched with what was kept, so the doubt stays: it must have each action"
    " since the last clean start, just as `record` got it"
)
_UNRECORDED = (
    "the doubt about the time before this source's first start stays: `record` each action of"
    " that time, and then give `recover` a log that has just those"
)
_LOADED_MS, _LOADED_LEAD_MS = now_and_lead_ms()


class NotRecordedError(Exception):
    """The action was not done, since the agent did not confirm its record in time."""


class WouldBreakError(NotRecordedError):
    """The action was neither recorded nor done, since it would break that rule at that place."""

    def __init__(self, rule: str, place: str) -> None:
        super().__init__(rule, place)
        self.rule = rule
        self.place = place

    def __str__(self) -> str:
        return f"it would break {self.rule} at {self.place}"


class _OpenAction(NamedTuple):
    t_ms: int
    began_ms: int  # The same as an uptime.


class _Held:
    """Lives as long as the coroutine that it is given to, and then calls the function."""

    def __init__(self, at_end: Callable[[], None]) -> None:
        self._at_end = at_end

    def __del__(self) -> None:
        self._at_end()


class Source:
    """One named stream of a robot's events. Any thread of its own process may call it.

    It has no thread of its own, which would go on vouching for a program that has hung. So call
    `alive` or `idle` while there is nothing to report. Times are epoch ms by the system clock.

    A signal handler or `on_trouble` may run in the middle of another call. Its `record`,
    `recovered` and `close` then take effect as that call ends, and it cannot wait for the agent.
    """

    #: False at a clean start. After a crash of a run that did not record first, it is True in each
    #: run up to the one in which `recover` succeeds.
    crashed: bool

    def __init__(
        self,
        name: str,
        *,
        socket: str | os.PathLike[str],
        folder: str | os.PathLike[str],
        concerns: Sequence[str],
        records_first: bool = False,
        tolerance_ms: int = 250,
        max_bytes: int = 16 << 20,
        on_trouble: Callable[[str], object] = logging.getLogger("jigsaw_robot").warning,
    ) -> None:
        """Opens the source, whether or not the agent is running.

        name: the same at every start.
        socket: the agent's `--socket`.
        folder: keeps its numbers and unanswered lines, and must outlast restarts.
        concerns: what it reports: `position`, `emit`, `collect` or `collect:KIND`.
        records_first: the promise that every such action goes through `act`.
        tolerance_ms: the mission's `clock` tolerance.
        max_bytes: the most that unanswered lines may take.
        on_trouble: hears of each refused line, and of each action that overran.
        """
        if not re.fullmatch(r"[A-Za-z0-9._-]{1,64}", name):
            raise ValueError("a source's name is 1 to 64 letters, digits, '.', '_' and '-'")
        if isinstance(concerns, str) or not concerns:
            raise ValueError("concerns is a list of what it reports, such as ['position']")
        if not 0 < len(os.fsencode(socket)) <= _MAX_PATH_BYTES:
            raise ValueError(f"a socket's path has 1 to {_MAX_PATH_BYTES} bytes")
        if tolerance_ms <= 0 or max_bytes <= 0:
            raise ValueError("tolerance_ms and max_bytes must be positive")
        self._name = name
        self._concerns = list(concerns)
        self._records_first = records_first
        self._tolerance_ms = tolerance_ms
        self._on_trouble = on_trouble
        self._lock = threading.RLock()
        self._closed = self._busy = False
        self._deferred: deque[Callable[[], None]] = deque()
        self._open_actions: list[_OpenAction] = []
        self._pid = os.getpid()
        self._opened_at_ms = uptime_ms()
        self._outbox = outbox = Outbox(Path(folder), name, max_bytes)
        try:
            outbox.begin_run(*now_and_lead_ms())
            self.crashed = bool(outbox.recovery.owed)
            outbox.exposed = not records_first
            self._lost_in_fork = map_loss_flag(Path(folder) / f"{name}.lost")
            outbox.rewrite()
            about: dict[str, object] = {"source": name, "concerns": self._concerns}
            self._link = Link(os.fspath(socket), outbox, about, records_first, on_trouble)
            self._skip_for_forks()
        except BaseException:
            outbox.close()
            raise
        _OPEN.add(self)
        self._link.exchange()

    def act(
        self,
        action: Callable[[], _T],
        type: str,
        /,
        *,
        unless_breach: bool = False,
        **fields: object,
    ) -> _T:
        """Records the event, and calls `action` only if the agent confirms that in time.

        Otherwise it raises NotRecordedError, within twice the tolerance, and you may call it
        again. A record that the agent took counts even so. `action` should only trigger the deed:
        if it returns after the tolerance has run out, that time is recorded as doubt. If it returns
        a future or something to await, as an `async def` does, its time runs until that is done.
        Until then the robot's log waits, and a kill after the tolerance is doubt too.

        With `unless_breach` it raises WouldBreakError if the agent knows that the action would
        break a rule. The agent may not know, so a breach is still possible.
        """
        if not self._records_first:
            raise ValueError("act needs a source that is opened with records_first=True")
        check(type, fields)
        if unless_breach:
            fields["unless_breach"] = True
        opened: list[_OpenAction] = []
        runs = False

        def finish(*_: object) -> None:
            ended_ms = uptime_ms()
            with contextlib.suppress(IndexError):  # Only the first call counts.
                over = opened.pop()
                if os.getpid() == self._pid:
                    self._in_turn(lambda: self._finish(over, ended_ms if runs else over.began_ms))

        async def finish_after(rest: Awaitable[object], _: _Held) -> object:
            try:
                return await rest
            finally:
                finish()

        try:
            with self._turn() as free:
                if not free:
                    raise NotRecordedError("it has interrupted another call of the source")
                self._record_first(type, fields, opened)
            runs = True
            result: Any = action()
        except BaseException:
            finish()
            raise
        if hasattr(result, "add_done_callback"):
            result.add_done_callback(finish)
        elif inspect.isawaitable(result):
            # A coroutine that is cancelled or dropped before its first step runs no `finally`.
            result = finish_after(result, _Held(finish))
        else:
            finish()
        return cast(_T, result)

    def record(self, type: str, /, *, t: int | None = None, **fields: object) -> None:
        """Keeps an event that happens now, or happened at `t`. It never waits for the agent.

        On return the event is synced, and is sent until it is answered. If this raises, the agent
        records doubt since the source's last line; an event from before that must be given again.
        A source that records first gives its actions to `act`.
        """
        if os.getpid() != self._pid:
            times_ms = (LOSS.unpack(self._lost_in_fork)[1], t if isinstance(t, int) else 0)
            first_ms = min((ms for ms in times_ms if 0 < ms < 1 << 63), default=0)
            self._lost_in_fork[:] = LOSS.pack(True, first_ms)
            self._lost_in_fork.flush()
        called = now_and_lead_ms()  # Its turn may come much later.

        def keep() -> None:
            self._require_open()
            last = self._outbox.last
            try:
                check(type, fields)
                if self._records_first and type not in NOT_ACTIONS:
                    raise ValueError(f"a source that records first gives a '{type}' to act")
                if type == "blind":
                    fields.setdefault("concerns", self._concerns)
                self._keep(type, t, fields, called)
            except BaseException:
                if self._outbox.last == last:
                    self._outbox.skip()
                raise
            finally:
                self._link.exchange()

        self._in_turn(keep)

    def recover(self, own_log: Iterable[Mapping[str, Any]]) -> bool:
        """Records what was not kept of the program's whole log, and ends the doubt of a crash.

        Each action has its `type`, and the `t` and fields that `record` got or would have got.
        The log must have all since the last clean start, and this run's must have been recorded.
        Otherwise this records none of them, tells `on_trouble` and returns False.

        In a source's first run it ends the doubt about the time before that. The log must then
        have all since the mission began, and you must `record` those earlier actions first.
        """
        with self._turn() as free:
            self._require_open()
            known = self._outbox.recovery
            if free and self._outbox.is_new and not self._records_first:
                return self._recover_first_start(own_log)
            if not free or not self.crashed:
                return free
            now = now_and_lead_ms()
            missing = self._missing_from(own_log, now)
            if missing is None:
                self._on_trouble(_UNMATCHED)
                return False
            from_ms = known.after_ms
            for event in missing:
                self._keep(*event, now)
            self._keep_recovered(max(from_ms, known.blind_ms), now[0])
            self._outbox.note_recovered()
            self._link.exchange()
        return True

    def recovered(self, from_ms: int, until_ms: int) -> None:
        """Says that each of its actions in that span has now been recorded, which ends doubt.

        It speaks only for this run, and leaves out any earlier time. For a crash, call `recover`.
        """
        if not 0 < from_ms <= until_ms:
            raise ValueError("from_ms must be a time, and not after until_ms")

        def keep() -> None:
            self._require_open()
            opened_ms = self._opened_at_ms + now_and_lead_ms()[1]
            if from_ms < opened_ms - JITTER_MS:
                self._on_trouble("`recovered` leaves out the time before this run; see `recover`")
            clear_ms = opened_ms + (_CLEARANCE_MS if self._outbox.recovery.owed else -JITTER_MS)
            self._keep_recovered(max(from_ms, clear_ms), until_ms)
            self._link.exchange()

        self._in_turn(keep)

    def alive(self) -> None:
        """Says that all is reported; after a position of this run, also that it has not moved."""
        with self._turn() as free:
            if free:
                self._require_open()
                self._link.exchange()
                self._link.say("alive")
                self._link.exchange()

    def idle(self, seconds: float) -> None:
        """Sleeps, and says `alive` meanwhile."""
        until_ms = uptime_ms() + round(seconds * 1000)
        while True:
            self.alive()
            next_ms = min(until_ms, uptime_ms() + _ALIVE_MS)
            self.flush((next_ms - uptime_ms()) / 1000)
            time.sleep(max(0, next_ms - uptime_ms()) / 1000)
            if uptime_ms() >= until_ms:
                return

    def flush(self, seconds: float) -> bool:
        """Waits until the agent has answered everything, and returns whether it has."""
        until_ms = uptime_ms() + round(seconds * 1000)
        while True:
            with self._turn() as free:
                answered = free and self._flush_by(min(until_ms, uptime_ms() + 10))
            if answered or not free or uptime_ms() >= until_ms:
                return answered
            time.sleep(0.0001)  # Python's locks are not fair, so another thread gets a turn here.

    def end(self, seconds: float) -> bool:
        """Retires the source: the agent waits for it no more. Returns whether that was answered."""
        with self._turn() as free:
            if not free or not self._flush_by(uptime_ms() + round(seconds * 1000)):
                return False
            self._link.say("end")
            return self._await_reply(uptime_ms() + round(seconds * 1000))

    def close(self) -> None:
        """Says that every action has been recorded. What is unanswered waits for the next run.

        While a function given to `act` still runs, the source keeps its connection and its lock.
        """
        self._stop(cleanly=True)

    def __enter__(self) -> Source:
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        """An exception may have come between an action and its record, so it counts as a crash."""
        self._stop(cleanly=failure is None)

    def _stop(self, cleanly: bool) -> None:
        def stop() -> None:
            try:
                if cleanly and not self._closed:
                    self._outbox.exposed = False
                    self._outbox.save()
            finally:
                self._closed = True
                if not self._open_actions:  # Or the last of them does it, as it ends.
                    self._release()

        if not self._closed:
            self._in_turn(stop)

    def _finish(self, action: _OpenAction, ended_ms: int) -> None:
        """Tells the agent that the action was over at that uptime."""
        took_ms = ended_ms - action.began_ms
        self._open_actions.remove(action)
        self._link.acting_ms = self._open_actions[0].t_ms if self._open_actions else 0
        try:
            if took_ms > self._tolerance_ms:
                self._doubt_overrun(action, ended_ms)
        finally:
            if not self._open_actions:
                self._outbox.note_actions_over()
            self._link.tell_of_actions()
            if self._closed and not self._open_actions:
                self._release()
        if took_ms > self._tolerance_ms:
            self._on_trouble(f"the action of {action.t_ms} took {took_ms} ms, so is in doubt")

    def _doubt_overrun(self, action: _OpenAction, ended_ms: int) -> None:
        _, lead_ms = now = now_and_lead_ms()
        span = {"until": ended_ms + lead_ms, "concerns": self._concerns}
        try:
            self._keep("blind", action.began_ms + lead_ms, span, now)
        except BaseException:
            self._outbox.skip()
            raise

    @contextlib.contextmanager
    def _turn(self) -> Iterator[bool]:
        """Gives False to a call that has interrupted another, and so must touch nothing."""
        if os.getpid() != self._pid:
            raise ValueError("a forked process must open a source of its own, under another name")
        with self._lock:
            if self._busy:
                yield False
                return
            try:
                self._busy = True
                self._skip_for_forks()
                yield True
            finally:
                self._busy = False
                if self._deferred:
                    self._in_turn(self._deferred.popleft())

    def _skip_for_forks(self) -> None:
        if self._lost_in_fork[0] and not self._closed:
            self._outbox.skip()
            now = now_and_lead_ms()
            if first_ms := LOSS.unpack(self._lost_in_fork)[1]:
                span = {"until": now[0], "concerns": self._concerns}
                with contextlib.suppress(OSError):  # The flag stays, so the next call tries again.
                    self._keep("blind", min(first_ms, now[0]), span, now)
                    first_ms = 0
            if not first_ms:
                self._lost_in_fork[:] = bytes(LOSS.size)

    def _in_turn(self, step: Callable[[], None]) -> None:
        with self._turn() as free:
            if free:
                step()
            else:
                self._deferred.append(step)

    def _flush_by(self, until_ms: int) -> bool:
        self._require_open()
        self._link.exchange()
        while not self._link.is_idle() and uptime_ms() < until_ms:
            self._link.exchange(max(0, until_ms - uptime_ms()))
        return self._link.is_idle()

    def _release(self) -> None:
        self._closed = True
        self._link.close()
        self._outbox.close()

    def _require_open(self) -> None:
        if self._closed:
            raise ValueError("the source is closed")

    def _keep(
        self, type: str, t_ms: int | None, fields: dict[str, object], called: tuple[int, int]
    ) -> None:
        now_ms, lead_ms = called
        dated = t_ms is not None
        t_ms = now_ms if t_ms is None else t_ms
        if not isinstance(t_ms, int) or not 0 < t_ms <= now_ms + MOST_AHEAD_MS:
            raise ValueError("t is whole epoch milliseconds, and not in the future")
        number = self._outbox.last + 1
        text = text_of(self._name, type, number, t_ms, fields, self._link.acting_ms)
        of_this_run = t_ms - lead_ms >= self._opened_at_ms - JITTER_MS
        unchanged = t_ms >= _LOADED_MS and abs(lead_ms - _LOADED_LEAD_MS) <= JITTER_MS
        # How the clock stood at any other time is not known, as if on another boot.
        boot = self._link.boot if of_this_run or unchanged else "-"
        self._outbox.keep(Line(number, t_ms, lead_ms, boot, text), dated)
        self._link.has_fix |= of_this_run and is_fix(type, fields)

    def _recover_first_start(self, own_log: Iterable[Mapping[str, Any]]) -> bool:
        """It records none itself, since a file that is now lost may have recorded them already."""
        born_ms = self._outbox.recovery.since_ms
        earlier = sum(e["t"] < born_ms and e["type"] not in ("position", "off") for e in own_log)
        if earlier != self._outbox.before_birth:
            self._on_trouble(_UNRECORDED)
            return False
        self._keep("recovered", None, {"first_start": True}, now_and_lead_ms())
        self._outbox.is_new = False
        self._link.exchange()
        return True

    def _keep_recovered(self, from_ms: int, until_ms: int) -> None:
        blind_ms = self._outbox.recovery.blind_ms
        if blind_ms and from_ms >= blind_ms:
            from_ms = max(from_ms, blind_ms + _CLEARANCE_MS)
        if from_ms <= until_ms:  # Or its own `blind` still lasts.
            span = {"from": from_ms, "until": until_ms, "concerns": self._concerns}
            # The agent knows this line by `from`, so a greeting that borrows its time needs that.
            self._keep("recovered", from_ms, span, now_and_lead_ms())

    def _missing_from(
        self, own_log: Iterable[Mapping[str, Any]], now: tuple[int, int]
    ) -> list[tuple[str, int, dict[str, object]]] | None:
        known = self._outbox.recovery
        missing, older_ms, has_all_kept = compare(own_log, known, self._name, self._concerns)
        if len(older_ms) > known.older:  # Nothing tells which of them was not kept.
            span = {"until": older_ms[-1] + 1, "concerns": self._concerns}
            self._keep("blind", older_ms[0], span, now)
        # One of this run may be on its way to `record`.
        is_pending = any(
            type != "blind" and t_ms - now[1] > self._opened_at_ms for type, t_ms, _ in missing
        )
        return missing if has_all_kept and not is_pending and len(older_ms) == known.older else None

    def _record_first(
        self, type: str, fields: dict[str, object], opened: list[_OpenAction]
    ) -> None:
        """Returns if the action may be done. One that the agent may know of is left in `opened`."""
        link, number = self._link, self._outbox.last + 1
        text_of(
            self._name, type, number, now_and_lead_ms()[0], fields
        )  # A bad event takes no number.
        until_ms = uptime_ms() + self._tolerance_ms
        while self._flush_by(until_ms) and not link.promised:
            link.hang_up()  # Only a greeting can make the promise and not say "not moved".
        if not link.is_idle():
            raise NotRecordedError("the agent is not answering")
        # Only the number is kept. If no reply comes the action is not done, so it is never resent.
        self._outbox.last, self._outbox.acting = number, True
        try:
            self._outbox.save()
        except OSError as error:
            self._outbox.last, self._outbox.acting = number - 1, bool(self._open_actions)
            raise NotRecordedError(f"its number cannot be stored: {error}") from error
        t_ms, lead_ms = now_and_lead_ms()
        action = _OpenAction(t_ms, t_ms - lead_ms)
        self._open_actions.append(action)
        opened.append(action)
        link.acting_ms = self._open_actions[0].t_ms
        link.send_once(number, text_of(self._name, type, number, t_ms, fields, link.acting_ms))
        if not self._await_reply(action.began_ms + self._tolerance_ms):
            if link.would_break:
                raise WouldBreakError(link.would_break["rule"], link.would_break["place"])
            raise NotRecordedError("the agent has refused it, or has not answered in time")
        link.has_fix |= is_fix(type, fields)
        # The last fifth of the tolerance is left for the action.
        if uptime_ms() - action.began_ms > self._tolerance_ms * 4 // 5:
            raise NotRecordedError("the agent's reply came too late")

    def _await_reply(self, until_ms: int) -> bool:
        """Whether the one line in flight is accepted by then. A new connection cannot tell."""
        link = self._link
        link.accepted, link.would_break = False, None
        while link.awaits_reply() and uptime_ms() < until_ms:
            link.exchange(max(0, until_ms - uptime_ms()))
        return link.accepted


def _release_in_fork() -> None:
    """A child shares its parent's lock, and would keep the next run out if it outlived that."""
    for source in _OPEN:
        source._release()


_OPEN: weakref.WeakSet[Source] = weakref.WeakSet()
os.register_at_fork(after_in_child=_release_in_fork)
