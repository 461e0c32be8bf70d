package tidecast;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Up to 1,000 keys of a group, in order, and the reading of their values, which may be a refusal. {@code cursor} is
 * for the next page, on any node, and is null after the last.
 */
public record GroupPage(byte[][] keys, Reading reading, byte[] cursor) {
  public boolean isServed() {
    return reading.isServed();
  }

  /** The values in the copy are keys and values in turn. A refusal keeps the cursor that was passed. */
  static GroupPage from(ByteBuffer copy, byte[] passed) {
    Reading pairs = Reading.from(copy);
    byte[][] keys = new byte[pairs.values().length / 2][];
    if (!pairs.isServed()) {
      return new GroupPage(keys, pairs, passed);
    }
    byte[][] values = new byte[keys.length][];
    Arrays.setAll(keys, at -> pairs.values()[2 * at]);
    Arrays.setAll(values, at -> pairs.values()[2 * at + 1]);
    Reading reading =
        new Reading(
            pairs.refusal(), pairs.reason(), pairs.sequence(), null, values, pairs.book(), pairs.records(),
            pairs.ageMicros());
    byte[] next = Room.take(copy);
    return new GroupPage(keys, reading, next.length == 0 ? null : next);
  }
}
