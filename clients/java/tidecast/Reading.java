package tidecast;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The state at {@code sequence}, or a refusal. A value is null if its key does not exist. In a listing the values
 * are keys, and {@code cursor} is for the next page, or null after the last. In a read of records, each value has one.
 * {@code ageMicros} is how long before the read its node last heard the primary.
 */
public record Reading(
    Refusal refusal, String reason, long sequence, ListCursor cursor, byte[][] values, long book, Fields[] records,
    long ageMicros) {
  /** Why a read was not served. */
  public enum Refusal { NONE, STALE, BEHIND, DISCARDED, INVALID, NO_INDEX }

  private static final Refusal[] REFUSALS = Refusal.values();

  /** The sequence number with its book, for passing on. */
  public SequenceNumber number() {
    return new SequenceNumber(sequence, book);
  }

  public boolean isServed() {
    return refusal == Refusal.NONE;
  }

  /** Of a read of fields: the so-manyth that was asked for. Throws if the read was refused. */
  public FieldValue field(int index) {
    if (!isServed()) {
      throw new TidecastException("refused: " + reason, false);
    }
    return records[0].all().get(index);
  }

  /** Reads what tidecast_reading_copy wrote, up to its `next`. */
  static Reading from(ByteBuffer copy) {
    Refusal refusal = REFUSALS[(int) copy.getLong()];
    long sequence = copy.getLong();
    long book = copy.getLong();
    long place = copy.getLong();
    long seal = copy.getLong();
    long age = copy.getLong();
    byte[][] values = new byte[(int) copy.getLong()][];
    byte[] word = Room.take(copy);
    for (int i = 0; i < values.length; i++) {
      values[i] = Room.take(copy);
    }
    Fields[] records = new Fields[(int) copy.getLong()];
    for (int i = 0; i < records.length; i++) {
      records[i] = Fields.from(copy);
    }
    ListCursor cursor = place == 0 ? null : new ListCursor(place, seal);
    String reason = word == null ? "" : new String(word, StandardCharsets.UTF_8);
    return new Reading(refusal, reason, sequence, cursor, values, book, records, age);
  }
}
