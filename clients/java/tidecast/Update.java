package tidecast;

import java.nio.ByteBuffer;

/**
 * All that a write did to one key. A value is null if the key does not exist. In a feed of records each value has its
 * fields, which are otherwise null.
 */
public record Update(byte[] key, byte[] before, byte[] after, Fields fieldsBefore, Fields fieldsAfter) {
  /** Reads what tidecast_feed_copy wrote. */
  static Update from(ByteBuffer copy, boolean hasRecords) {
    return new Update(Room.take(copy), Room.take(copy), Room.take(copy), hasRecords ? Fields.from(copy) : null,
        hasRecords ? Fields.from(copy) : null);
  }
}
