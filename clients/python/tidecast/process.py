"""Tells one process from another, without a system call each time."""
import mmap
import os
import sys
from collections.abc import Callable

_MADV_WIPEONFORK = 18


def _cache_process_id() -> Callable[[], int]:
    # The kernel zeroes this page in a child. os.register_at_fork() would miss a server that forks from C.
    page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
    try:
        page.madvise(_MADV_WIPEONFORK)
    except OSError:  # A sandbox may forbid it.
        return os.getpid
    cache = memoryview(page).cast("i")

    def cached() -> int:
        if not cache[0]:
            cache[0] = os.getpid()
        return cache[0]

    return cached


process_id = _cache_process_id() if sys.platform == "linux" else os.getpid
