"""How a forked process tells of events that it could not record: a flag, and their first time."""

from __future__ import annotations

import errno
import mmap
import os
import struct
from pathlib import Path

LOSS = struct.Struct("=?7xq")


def map_loss_flag(path: Path) -> mmap.mmap:
    """It is a file's, since the process may outlive the run that forked it."""
    file = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.write(file, bytes(max(0, LOSS.size - os.lseek(file, 0, os.SEEK_END))))
        return mmap.mmap(file, LOSS.size)
    except OSError as error:
        if error.errno not in (errno.ENODEV, errno.EINVAL):
            raise
        # This file system shares no pages, so only this run can hear.
        return mmap.mmap(-1, LOSS.size)
    finally:
        os.close(file)
