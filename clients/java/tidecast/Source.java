package tidecast;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The reads that a Reader, a Client and a Mirror have in common. */
public abstract class Source extends Handle {
  final Structs structs = new Structs();
  private final Batch.Call batchCall = this::readBatch;
  private Room room = Room.none();

  Source(long result) {
    super(result);
  }

  abstract long read(long after, long ranges, int count);

  abstract long readFields(long after, long fields, int count);

  abstract long readRecords(long after, long keys, int count);

  abstract long list(byte[] prefix, int size, long[] cursor);

  abstract long readBatch(boolean hasFields, long queries, int count, long to, int room);

  /** Makes all its reads with one call, and gives it their answers. */
  public synchronized void readBatch(Batch batch) {
    batch.read(structs, batchCall);
  }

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
    int size = 0;
    for (Range range : ranges) {
      size += range.key().length;
    }
    long after = structs.begin(Structs.NUMBER + ranges.length * Structs.RANGE, size);
    structs.put(sequence);
    for (Range range : ranges) {
      structs.put(range);
    }
    return copy(read(after, after + Structs.NUMBER, ranges.length));
  }

  public Reading readFields(Field... fields) {
    return readFieldsAfter(new SequenceNumber(0, 0), fields);
  }

  /** See Reading.field(). A name that is not declared is refused as INVALID, for no_layout or no_field. */
  public synchronized Reading readFieldsAfter(SequenceNumber sequence, Field... fields) {
    byte[][] words = Field.words(fields);
    long after = structs.begin(Structs.NUMBER + fields.length * Structs.FIELD, Structs.size(words));
    structs.put(sequence);
    for (int at = 0; at < words.length; at += 2) {
      structs.bytes(words[at]).pointer(words[at + 1]);
    }
    return copy(readFields(after, after + Structs.NUMBER, fields.length));
  }

  public Reading readRecords(String... keys) {
    return readRecordsAfter(new SequenceNumber(0, 0), keys);
  }

  /** Whole values, each with its record. */
  public synchronized Reading readRecordsAfter(SequenceNumber sequence, String... keys) {
    long after = put(sequence, Arrays.stream(keys).map(Library::utf8).toArray(byte[][]::new));
    return copy(readRecords(after, after + Structs.NUMBER, keys.length));
  }

  /** A page of the keys that start with {@code prefix}. Start with a null cursor, and go on until it is null. */
  public synchronized Reading list(String prefix, ListCursor cursor) {
    byte[] bytes = Library.utf8(prefix);
    return copy(list(bytes, bytes.length, cursor == null ? null : new long[] {cursor.place(), cursor.seal()}));
  }

  /** Returns the address of that number, which an array of tidecast_bytes follows. */
  final long put(SequenceNumber number, byte[][] items) {
    long address = structs.begin(Structs.NUMBER + items.length * Structs.BYTES, Structs.size(items));
    structs.put(number);
    for (byte[] item : items) {
      structs.bytes(item);
    }
    return address;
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
