package tidecast;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The reads that a Reader and a Client have in common. */
public abstract class Source extends Handle {
  private static final int RANGE_BYTES = 24;

  // Holds an array of tidecast_range and their keys, and then the copy of their reading.
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferAddress;

  Source(long result) {
    super(result);
  }

  abstract long read(long after, long ranges, int count);

  abstract long list(byte[] prefix, int size, long cursor);

  public Reading read(String... keys) {
    return readAfter(0, Arrays.stream(keys).map(Range::whole).toArray(Range[]::new));
  }

  public Reading read(Range... ranges) {
    return readAfter(0, ranges);
  }

  /** State no older than {@code sequence}. */
  public synchronized Reading readAfter(long sequence, Range... ranges) {
    int keyAt = ranges.length * RANGE_BYTES;
    int size = keyAt;
    for (Range range : ranges) {
      size += range.key().length;
    }
    reserve(size);
    buffer.clear();
    for (Range range : ranges) {
      buffer.putLong(bufferAddress + keyAt).putLong(range.key().length);
      buffer.putInt(range.offset()).putInt(range.size()).put(keyAt, range.key());
      keyAt += range.key().length;
    }
    return copy(read(sequence, bufferAddress, ranges.length));
  }

  /** A page of the keys that start with {@code prefix}. Start with cursor 0, and go on until it is 0 again. */
  public synchronized Reading list(String prefix, long cursor) {
    byte[] bytes = Library.utf8(prefix);
    return copy(list(bytes, bytes.length, cursor));
  }

  private Reading copy(long result) {
    long size = Library.tidecast_reading_copy(Library.address(result), bufferAddress, buffer.capacity());
    if (size <= buffer.capacity()) {
      return Reading.from(buffer.clear());
    }
    reserve((int) size);
    return copy(result);
  }

  private void reserve(int size) {
    if (buffer.capacity() < size) {
      buffer = ByteBuffer.allocateDirect(size + size / 2).order(ByteOrder.nativeOrder());
      bufferAddress = Pointer.nativeValue(Native.getDirectBufferPointer(buffer));
    }
  }
}
