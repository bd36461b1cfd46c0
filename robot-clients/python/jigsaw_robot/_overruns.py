"""Notes on disk that an action has overrun, in case its program is killed before it returns."""

from __future__ import annotations

import contextlib
import ctypes
import errno
import os
import select
import signal
import struct
import sys
import threading
import time
from pathlib import Path

from ._clock import boot_id, now_and_lead_ms
from ._forks import map_shared

# Whether the timer has run out, and when the earliest unfinished action began: by the system
# clock, and as an uptime of the boot whose name begins so.
_NOTE = struct.Struct("=qqq8s")
_NEVER, _AT_ONCE = 0, 1
_ABSOLUTE = 1
_LIBC = ctypes.CDLL(None, use_errno=True)  # Python has its own calls for such a timer from 3.13.


class Overruns:
    """One thread at a time may call it. Times are uptimes, unless they say otherwise."""

    def __init__(self, path: Path, tolerance_ms: int) -> None:
        self.unfinished: list[int] = []  # When each began.
        self._tolerance_ms = tolerance_ms
        self._boot = boot_id()[:8].encode()
        self._note = map_shared(path, _NOTE.size)
        self._files = [os.open(path, os.O_RDWR)]  # And the timer, once there is one.
        self._witness: threading.Thread | None = None
        self._stopped = False

    def left_ms(self) -> int:
        """By the system clock, when an action began that an earlier run left overdue, or 0."""
        overdue, since_ms, began_ms, boot = _NOTE.unpack(os.pread(self._files[0], _NOTE.size, 0))
        if boot == self._boot:  # The clock may have been set since.
            since_ms = max(began_ms + now_and_lead_ms()[1], 1)
        return int(max(since_ms, 0)) if overdue else 0

    def clear(self) -> None:
        os.pwrite(self._files[0], bytes(_NOTE.size), 0)

    def prepare(self) -> None:
        """Starts the thread, before an action's time runs."""
        if self._witness:
            return
        if len(self._files) == 1:
            self._files.append(_checked(_LIBC.timerfd_create(time.CLOCK_BOOTTIME, os.O_CLOEXEC)))
        caller = threading.get_native_id()
        witness = threading.Thread(
            target=self._note_each, args=(caller,), name="jigsaw-overruns", daemon=True
        )
        # The thread inherits the mask, so that signals still interrupt the program's own threads.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, ())
        try:
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            witness.start()
            self._witness = witness
        except RuntimeError as error:
            raise OSError(errno.EAGAIN, str(error)) from error
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def begin(self, began_ms: int) -> None:
        if not self.unfinished:
            self._watch(began_ms)
        self.unfinished.append(began_ms)

    def end(self, began_ms: int) -> None:
        self.unfinished.remove(began_ms)
        if self._stopped:
            return
        with contextlib.suppress(OSError):  # A note that stays is only doubt in the next run.
            if self.unfinished:
                self._watch(self.unfinished[0])
            else:
                self._set_timer(_NEVER)
                self.clear()

    def close(self, is_own: bool) -> None:
        """An unfinished action then counts as overdue. A fork shares the timer, and leaves it."""
        self._stopped = True
        if self._witness and is_own and not sys.is_finalizing():
            self._set_timer(_AT_ONCE)
            self._witness.join()
        self._witness = None
        while self._files:
            os.close(self._files.pop())

    def _watch(self, began_ms: int) -> None:
        now_ms, lead_ms = now_and_lead_ms()
        due_ms = began_ms + self._tolerance_ms + 1
        note = _NOTE.pack(now_ms - lead_ms >= due_ms, began_ms + lead_ms, began_ms, self._boot)
        os.pwrite(self._files[0], note, 0)
        self._set_timer(due_ms)

    def _set_timer(self, due_ms: int) -> None:
        setting = (ctypes.c_long * 4)(0, 0, due_ms // 1000, due_ms % 1000 * 1_000_000)
        _checked(_LIBC.timerfd_settime(self._files[1], _ABSOLUTE, setting, None))

    def _note_each(self, caller: int) -> None:
        file, timer = self._files
        overdue = memoryview(self._note)[:8]
        is_green = threading.get_native_id() == caller  # As under gevent, where it must not block.
        os.set_blocking(timer, not is_green)
        while True:
            try:
                if is_green:
                    select.select([timer], [], [])
                # The kernel itself writes to the file, since a stalled action may hold the GIL.
                os.readv(timer, [overdue])
                os.pwrite(file, struct.pack("=q", 1), 0)  # Not every file system shares pages.
                os.fdatasync(file)
            except OSError:
                pass  # The action's return still records its doubt.
            if self._stopped:
                return


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), "the timer for actions has failed")
    return result
