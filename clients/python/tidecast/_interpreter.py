"""Refuses a Python in which loading the compiled module would crash, or fail obscurely."""
import sys

if sys.hexversion < 0x030A0000 or "t" in sys.abiflags:
    raise ImportError("tidecast needs Python 3.10 or later, and not a free-threaded build")
