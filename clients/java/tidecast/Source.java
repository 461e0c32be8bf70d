package tidecast;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The reads that a Reader and a Client have in common. */
public abstract class Source extends Handle {
  private static final int RANGE_BYTES = 24;

  // An array of tidecast_range, and then their keys.
  private ByteBuffer request = ByteBuffer.allocate(0);
  private long requestAddress;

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
  public Reading readAfter(long sequence, Range... ranges) {
    int keyAt = ranges.length * RANGE_BYTES;
    int size = keyAt;
    for (Range range : ranges) {
      size += range.key().length;
    }
    if (request.capacity() < size) {
      request = ByteBuffer.allocateDirect(2 * size).order(ByteOrder.nativeOrder());
      requestAddress = Pointer.nativeValue(Native.getDirectBufferPointer(request));
    }
    request.clear();
    for (Range range : ranges) {
      request.putLong(requestAddress + keyAt).putLong(range.key().length);
      request.putInt(range.offset()).putInt(range.size()).put(keyAt, range.key());
      keyAt += range.key().length;
    }
    return Reading.at(read(sequence, requestAddress, ranges.length));
  }

  /** A page of the keys that start with {@code prefix}. Start with cursor 0, and go on until it is 0 again. */
  public Reading list(String prefix, long cursor) {
    byte[] bytes = Library.utf8(prefix);
    return Reading.at(list(bytes, bytes.length, cursor));
  }
}
