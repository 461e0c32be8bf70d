"""A client for Tidecast, and a binding of its C++ library.

Its writes are never applied twice, and its reads never go back in time without a `discarded` refusal first.
"""
from . import _interpreter  # noqa: F401 (it must come first)

# isort: split
from . import _core
from ._core import Write
from .client import Client
from .errors import Discarded, Error, FeedBroken, Fenced, InDoubt, NotApplied, Refusal, Refused, Unavailable
from .feed import ChangeFeed, ValueFeed
from .results import (Change, ChangeEvent, Explanation, FieldReading, GroupPage, Kind, Outcome, Reading,
                      Record, RecordPage, RecordReading, SequenceNumber, Status, Update, UpdateEvent)
from .sources import Mirror, Reader

__all__ = ["Change", "ChangeEvent", "ChangeFeed", "Client", "Discarded", "Error", "Explanation", "FeedBroken",
           "Fenced", "FieldReading", "GroupPage", "InDoubt", "Kind", "Mirror", "NotApplied", "Outcome",
           "Reader", "Reading", "Record", "RecordPage", "RecordReading", "Refusal", "Refused",
           "SequenceNumber", "Status", "Unavailable", "Update", "UpdateEvent", "ValueFeed", "Write"]

_core.adopt(globals())
