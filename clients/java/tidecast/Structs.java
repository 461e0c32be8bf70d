package tidecast;

import java.nio.ByteBuffer;

/** Lays out a call's structs for C, in memory that it keeps, with the bytes that they point to behind them. */
final class Structs {
  static final int NUMBER = 16;
  static final int BYTES = 16;
  static final int RANGE = 24;
  static final int FIELD = 24;
  static final int VALUE = 40;

  private Room room = Room.none();
  private ByteBuffer buffer;
  private int end;

  /** Begins again, with that much room for the structs and for their bytes. Returns the first one's address. */
  long begin(int structs, int bytes) {
    room = room.atLeast(structs + bytes + 1L);
    buffer = room.buffer().clear();
    end = structs;
    return room.address();
  }

  /** At the first struct, after begin(). */
  ByteBuffer buffer() {
    return buffer;
  }

  Structs put(long number) {
    buffer.putLong(number);
    return this;
  }

  Structs put(SequenceNumber number) {
    return put(number.value()).put(number.book());
  }

  Structs put(Range range) {
    bytes(range.key()).buffer.putInt(range.offset()).putInt(range.size());
    return this;
  }

  Structs pointer(byte[] bytes) {
    buffer.putLong(room.address() + end).put(end, bytes);
    end += bytes.length;
    return this;
  }

  /** A tidecast_bytes. */
  Structs bytes(byte[] bytes) {
    return pointer(bytes).put(bytes.length);
  }

  /** The size of all of these. */
  static int size(byte[]... items) {
    int size = 0;
    for (byte[] item : items) {
      size += item.length;
    }
    return size;
  }
}
