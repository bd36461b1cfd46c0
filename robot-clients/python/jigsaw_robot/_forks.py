"""The byte by which a forked process tells of an event that it could not record."""

from __future__ import annotations

import errno
import mmap
import os
from pathlib import Path


def map_loss_flag(path: Path) -> mmap.mmap:
    """It is a file's, since the process may outlive the run that forked it."""
    file = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        if not os.fstat(file).st_size:
            os.write(file, bytes(1))
        return mmap.mmap(file, 1)
    except OSError as error:
        if error.errno not in (errno.ENODEV, errno.EINVAL):
            raise
        return mmap.mmap(-1, 1)  # This file system shares no pages, so only this run can hear.
    finally:
        os.close(file)
