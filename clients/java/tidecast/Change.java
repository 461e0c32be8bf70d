package tidecast;

import java.nio.ByteBuffer;

/**
 * One step of a write: the value of a put, or the bytes of a patch at {@code offset}. Apply them in order. In a feed of
 * records it has the {@code fields} that it sets, which are otherwise null.
 */
public record Change(Kind kind, byte[] key, int offset, byte[] bytes, Fields fields) {
  /** What it does to its key. */
  public enum Kind { PUT, PATCH, REMOVE }

  private static final Kind[] KINDS = Kind.values();

  /** Reads what tidecast_feed_copy wrote. */
  static Change from(ByteBuffer copy, boolean hasRecords) {
    Kind kind = KINDS[(int) copy.getLong()];
    int offset = (int) copy.getLong();
    return new Change(kind, Room.take(copy), offset, Room.take(copy), hasRecords ? Fields.from(copy) : null);
  }
}
