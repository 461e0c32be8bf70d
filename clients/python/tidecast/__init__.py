"""A client for Tidecast.

Its writes are never applied twice, and its reads never go back in time without a `discarded` refusal first.
"""
from .client import Client
from .errors import Discarded, Error, FeedBroken, Fenced, InDoubt, NotApplied, Refused, Unavailable
from .feed import Change, ChangeEvent, ChangeFeed, Kind, Mirror, Update, UpdateEvent, ValueFeed
from .local import Reader
from .replicas import GroupPage, Reading
from .sequences import SequenceNumber
from .write import Outcome, Status, Write, encode_int64, int64_at

__all__ = ["Change", "ChangeEvent", "ChangeFeed", "Client", "Discarded", "Error", "FeedBroken", "Fenced",
           "GroupPage", "InDoubt", "Kind", "Mirror", "NotApplied", "Outcome", "Reader", "Reading", "Refused",
           "SequenceNumber", "Status", "Unavailable", "Update", "UpdateEvent", "ValueFeed", "Write",
           "encode_int64", "int64_at"]
