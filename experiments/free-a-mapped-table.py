#!/usr/bin/env python3
"""Asks Linux whether a node can free sealed memory that a stopped reader maps. See K1020 in the journal."""
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import time
from collections.abc import Callable

SIZE = 256 << 20
F_SEAL_FUTURE_WRITE, PUNCH_HOLE_AND_KEEP_SIZE, MADV_PAGEOUT = 0x10, 3, 21
SIZE_SEALS = fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW
Way = Callable[[int, mmap.mmap, int], None]
libc = ctypes.CDLL(None, use_errno=True)


def punch(piece: int, _table: mmap.mmap, _reader: int) -> None:
    if libc.fallocate(piece, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(SIZE)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")


def cut(piece: int, _table: mmap.mmap, _reader: int) -> None:
    os.ftruncate(piece, 0)


def cut_and_regrow(piece: int, _table: mmap.mmap, _reader: int) -> None:
    os.ftruncate(piece, 0)
    os.ftruncate(piece, SIZE)


def cut_and_regrow_as_the_reader_resumes(piece: int, table: mmap.mmap, reader: int) -> None:
    os.kill(reader, signal.SIGCONT)
    cut_and_regrow(piece, table, reader)


def advise(advice: int) -> Way:
    return lambda _piece, table, _reader: table.madvise(advice)


def start_stopped_reader(piece: int) -> int:
    if reader := os.fork():
        os.waitpid(reader, os.WUNTRACED)
        return reader
    view = mmap.mmap(piece, SIZE, prot=mmap.PROT_READ)
    sum(view[at] for at in range(0, SIZE, mmap.PAGESIZE))
    os.kill(os.getpid(), signal.SIGSTOP)
    until = time.monotonic() + 0.5
    while time.monotonic() < until:
        sum(view[at] for at in range(SIZE - 16 * mmap.PAGESIZE, SIZE, mmap.PAGESIZE))
    os._exit(0)


def probe(name: str, seals: int, way: Way) -> None:
    piece = os.memfd_create("table", os.MFD_ALLOW_SEALING)
    os.ftruncate(piece, SIZE)
    with mmap.mmap(piece, SIZE) as table:
        table[::mmap.PAGESIZE] = b"x" * (SIZE // mmap.PAGESIZE)
        fcntl.fcntl(piece, fcntl.F_ADD_SEALS, F_SEAL_FUTURE_WRITE | seals)
        reader = start_stopped_reader(piece)
        start = time.monotonic()
        try:
            way(piece, table, reader)
            result = f"took {1000 * (time.monotonic() - start):.0f} ms"
        except OSError as error:
            result = errno.errorcode[error.errno or 0]
    held = os.fstat(piece).st_blocks >> 11
    os.kill(reader, signal.SIGCONT)
    status = os.waitpid(reader, 0)[1]
    fate = f"dies of {signal.Signals(os.WTERMSIG(status)).name}" if os.WIFSIGNALED(status) else "lives"
    print(f"{name}: {result}, {held} MiB are held, the reader {fate}")
    os.close(piece)


probe("punch", SIZE_SEALS, punch)
probe("MADV_REMOVE", SIZE_SEALS, advise(mmap.MADV_REMOVE))
probe("MADV_DONTNEED", SIZE_SEALS, advise(mmap.MADV_DONTNEED))
probe("MADV_PAGEOUT", SIZE_SEALS, advise(MADV_PAGEOUT))
probe("cut", SIZE_SEALS, cut)
probe("size unsealed, cut", 0, cut)
probe("size unsealed, cut and regrow", 0, cut_and_regrow)
probe("size unsealed, cut and regrow as the reader resumes", 0, cut_and_regrow_as_the_reader_resumes)
