"""How long the primary may be silent."""
import time

from .connection import ConnectionLost

_MOST_GROWTH = 64


class SilenceLimit:
    """An overloaded primary puts a write that is sent again at the back of its queue, so a fixed limit could
    end every try. It doubles each time that one primary exceeds it, and falls back when the silences end."""

    def __init__(self, least: float) -> None:
        self._least = self._limit = least
        self._epoch = 0
        self._last_long_silence = 0.0

    def left(self, silence: float, epoch: int) -> float:
        """Raises ConnectionLost if no time is left."""
        now = time.monotonic()
        if epoch != self._epoch or now - self._last_long_silence > 2 * self._limit:
            self._limit, self._epoch = self._least, epoch
        if silence >= self._least:
            self._last_long_silence = now
        if silence < (limit := self._limit):
            return limit - silence
        self._limit = min(2 * limit, _MOST_GROWTH * self._least)
        raise ConnectionLost(f"no answer from the primary in {limit} s")
