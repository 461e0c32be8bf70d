package tidecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The reads that a Reader, a Client and a Mirror have in common. */
public abstract class Source extends Handle {
  static final int NUMBER_BYTES = 16;
  private static final int RANGE_BYTES = 24;

  // Holds a tidecast_number, an array of tidecast_range and their keys, and then the copy of their reading.
  private Room room = Room.none();

  Source(long result) {
    super(result);
  }

  abstract long read(long after, long ranges, int count);

  abstract long list(byte[] prefix, int size, long[] cursor);

  public Reading read(String... keys) {
    return readAfter(0, Arrays.stream(keys).map(Range::whole).toArray(Range[]::new));
  }

  public Reading read(Range... ranges) {
    return readAfter(0, ranges);
  }

  /** As the next, for a bare number. */
  public Reading readAfter(long sequence, Range... ranges) {
    return readAfter(new SequenceNumber(sequence, 0), ranges);
  }

  /** State no older than {@code sequence}. */
  public synchronized Reading readAfter(SequenceNumber sequence, Range... ranges) {
    int keyAt = NUMBER_BYTES + ranges.length * RANGE_BYTES;
    int size = keyAt;
    for (Range range : ranges) {
      size += range.key().length;
    }
    room = room.atLeast(size);
    ByteBuffer buffer = room.buffer().clear().putLong(sequence.value()).putLong(sequence.book());
    for (Range range : ranges) {
      buffer.putLong(room.address() + keyAt).putLong(range.key().length);
      buffer.putInt(range.offset()).putInt(range.size()).put(keyAt, range.key());
      keyAt += range.key().length;
    }
    return copy(read(room.address(), room.address() + NUMBER_BYTES, ranges.length));
  }

  /** A page of the keys that start with {@code prefix}. Start with a null cursor, and go on until it is null. */
  public synchronized Reading list(String prefix, ListCursor cursor) {
    byte[] bytes = Library.utf8(prefix);
    return copy(list(bytes, bytes.length, cursor == null ? null : new long[] {cursor.place(), cursor.seal()}));
  }

  final synchronized Room room(long size) {
    room = room.atLeast(size);
    return room;
  }

  final synchronized Reading copy(long result) {
    return Reading.from(flatten(result));
  }

  /** What tidecast_reading_copy writes. It is valid until the next call. */
  final synchronized ByteBuffer flatten(long result) {
    ByteBuffer buffer = room.buffer().clear();
    long size = Library.tidecast_reading_copy(Library.address(result), room.address(), buffer.capacity());
    if (size <= buffer.capacity()) {
      return buffer;
    }
    room = room.atLeast(size);
    return flatten(result);
  }
}
