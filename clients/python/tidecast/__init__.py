"""A client for Tidecast: writes that are applied exactly once, and reads that never go back in time."""
from .client import Client
from .errors import Error, Fenced, InDoubt, NotApplied, Refused, Unavailable
from .local import Reader
from .replicas import Reading
from .write import Outcome, Status, Write, encode_int64, int64_at

__all__ = ["Client", "Error", "Fenced", "InDoubt", "NotApplied", "Outcome", "Reader", "Reading",
           "Refused", "Status", "Unavailable", "Write", "encode_int64", "int64_at"]
