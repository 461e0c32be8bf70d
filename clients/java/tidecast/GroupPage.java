package tidecast;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Up to 1,000 keys of a group, in order, and the reading of their values, which may be a refusal. {@code cursor} is
 * for the next page, on any node, and is null after the last.
 */
public record GroupPage(byte[][] keys, Reading reading, byte[] cursor) {
  private static final int MOST_KEY_BYTES = 1024;

  public boolean isServed() {
    return reading.isServed();
  }

  /** The values of {@code pairs} are keys and values in turn. A refusal keeps the cursor that was passed. */
  static GroupPage from(Reading pairs, byte[] passed) {
    byte[][] keys = new byte[pairs.values().length / 2][];
    if (!pairs.isServed()) {
      return new GroupPage(keys, pairs, passed);
    }
    byte[][] values = new byte[keys.length][];
    Arrays.setAll(keys, at -> pairs.values()[2 * at]);
    Arrays.setAll(values, at -> pairs.values()[2 * at + 1]);
    Reading reading = new Reading(pairs.refusal(), pairs.reason(), pairs.sequence(), null, values, pairs.book());
    byte[] next = pairs.cursor() == null ? null : cursorAt(keys[keys.length - 1], pairs.number());
    return new GroupPage(keys, reading, next);
  }

  private static byte[] cursorAt(byte[] key, SequenceNumber page) {
    return ByteBuffer.allocate(MOST_KEY_BYTES + 3 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN)
        .put(key).position(MOST_KEY_BYTES).putLong(key.length).putLong(page.value()).putLong(page.book()).array();
  }
}
