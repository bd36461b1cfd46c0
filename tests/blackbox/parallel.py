"""Spreads work over this process's cores."""

import os
import signal
from collections.abc import Callable, Iterator, Sequence
from multiprocessing import get_context
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")
_inherited: list[Callable[[int], Any]] = []


def in_parallel(work: Callable[[Item], Result], items: Sequence[Item]) -> Iterator[Result]:
    """Like `map`. The workers are forked, so only results are copied."""
    if len(items) < 2:
        yield from map(work, items)
        return
    _inherited[:] = [lambda index: work(items[index])]
    # The pool ends its workers by SIGTERM. One with a handler in Python can sleep through that.
    handler = signal.signal(signal.SIGTERM, signal.SIG_DFL)
    with get_context("fork").Pool(min(len(items), len(os.sched_getaffinity(0)))) as pool:
        signal.signal(signal.SIGTERM, handler)
        yield from pool.imap(_work_on, range(len(items)))


def _work_on(index: int) -> Any:
    return _inherited[0](index)
