"""For test_batches.py, which says what it does."""
import sys

from tidecast import Client, Reader, Refused, SequenceNumber

MODE, TABLE, SERVERS, TIMEOUT = sys.argv[1], sys.argv[2], sys.argv[3].split(","), int(sys.argv[4]) / 1000
MAX_AGE = int(sys.argv[5]) / 1e6 if sys.argv[5:] else None
SOURCE = (Client(SERVERS, read_timeout=1, max_age=MAX_AGE) if MODE == "remote" else
          Client(SERVERS).mirror((), staleness=TIMEOUT) if MODE == "mirror" else
          Reader(TABLE, servers=None if MODE == "local" else SERVERS, fallback_timeout=TIMEOUT,
                 max_age=MAX_AGE))


def show(reading):
    if not reading:
        return reading.reason
    sequence, values = reading
    texts = (value.decode() if isinstance(value, bytes) else str(value) for value in values)
    age = [str(round(reading.age * 1e6))] if MAX_AGE else []
    return " ".join([*age, str(sequence), str(sequence.book), *texts])


def answer(kind, *words):
    keys = words[::3]
    afters = [SequenceNumber.parse(f"{int(book):016x}:{number}" if int(book) else number)
              for number, book in zip(words[1::3], words[2::3])]
    try:
        if kind == "lone":
            return [show(SOURCE.read_fields((keys[0], "a"), (keys[0], "b"), after=afters[0]))]
        if kind == "ranges":
            return map(show, SOURCE.read_batch([[(key, 16, 4)] for key in keys], afters))
        return map(show, SOURCE.read_fields_batch([[(key, "a"), (key, "b")] for key in keys], afters))
    except (Refused, ValueError) as error:
        return [str(error)]


for line in sys.stdin:
    print("".join(f"{text};" for text in answer(*line.split())), flush=True)
