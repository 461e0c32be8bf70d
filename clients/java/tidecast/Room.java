package tidecast;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Memory that Java and the C library both use. */
record Room(ByteBuffer buffer, long address) {
  static Room none() {
    return new Room(ByteBuffer.allocate(0), 0);
  }

  /** This one, or a larger one in its place. */
  Room atLeast(long size) {
    if (buffer.capacity() >= size) {
      return this;
    }
    if (size > Integer.MAX_VALUE) {
      throw new TidecastException("a call may have 2 GiB of arguments or results at most", false);
    }
    ByteBuffer larger = ByteBuffer.allocateDirect((int) Math.min(size + size / 2, Integer.MAX_VALUE))
        .order(ByteOrder.nativeOrder());
    return new Room(larger, Pointer.nativeValue(Native.getDirectBufferPointer(larger)));
  }

  /** The next bytes of a copy, after their size, or null if that is -1. */
  static byte[] take(ByteBuffer copy) {
    int size = (int) copy.getLong();
    if (size < 0) {
      return null;
    }
    byte[] bytes = new byte[size];
    copy.get(bytes);
    return bytes;
  }
}
