package tidecast;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * The state at {@code sequence}, or a refusal. A value is null if its key does not exist. In a listing the values
 * are keys, and {@code cursor} is for the next page, or null after the last.
 */
public record Reading(Refusal refusal, String reason, long sequence, ListCursor cursor, byte[][] values, long book) {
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

  /** The little-endian int64 at {@code offset} of a value. Throws if it is missing, too short, or beyond 2^53. */
  public long int64(int index, int offset) {
    if (!isServed() || values[index] == null) {
      throw new TidecastException(isServed() ? "the key does not exist" : "refused: " + reason, false);
    }
    if (offset >= 0 && offset <= values[index].length - Long.BYTES) {
      long plain = ByteBuffer.wrap(values[index]).order(ByteOrder.LITTLE_ENDIAN).getLong(offset);
      // Only a huge number needs the library's check.
      if (plain >> 53 == plain >> 63) {
        return plain;
      }
    }
    long[] number = new long[1];
    Library.number(Library.tidecast_int64_at(values[index], values[index].length, offset, number));
    return number[0];
  }

  /** Reads what tidecast_reading_copy wrote, up to its `next`. */
  static Reading from(ByteBuffer copy) {
    Refusal refusal = REFUSALS[(int) copy.getLong()];
    long sequence = copy.getLong();
    long book = copy.getLong();
    long place = copy.getLong();
    long seal = copy.getLong();
    byte[][] values = new byte[(int) copy.getLong()][];
    byte[] word = bytes(copy);
    for (int i = 0; i < values.length; i++) {
      values[i] = bytes(copy);
    }
    String reason = word == null ? "" : new String(word, StandardCharsets.UTF_8);
    return new Reading(refusal, reason, sequence, place == 0 ? null : new ListCursor(place, seal), values, book);
  }

  static byte[] bytes(ByteBuffer copy) {
    return Room.take(copy, (int) copy.getLong());
  }
}
