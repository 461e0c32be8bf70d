package tidecast;

import com.sun.jna.Pointer;

/**
 * The state at {@code sequence}, or a refusal. A value is null if its key does not exist. In a listing the values
 * are keys, and {@code cursor} is for the next page, or 0 after the last.
 */
public record Reading(Refusal refusal, String reason, long sequence, long cursor, byte[][] values) {
  /** Why a read was not served. */
  public enum Refusal { NONE, STALE, BEHIND, DISCARDED, INVALID }

  private static final Refusal[] REFUSALS = Refusal.values();

  public boolean isServed() {
    return refusal == Refusal.NONE;
  }

  /** The little-endian int64 at {@code offset} of a value. Throws if it is missing, too short, or all text. */
  public long int64(int index, int offset) {
    if (!isServed() || values[index] == null) {
      throw new TidecastException(isServed() ? "the key does not exist" : "refused: " + reason, false);
    }
    long[] number = new long[1];
    Library.number(Library.tidecast_int64_at(values[index], values[index].length, offset, number));
    return number[0];
  }

  /** Copies a tidecast_reading. */
  static Reading at(long result) {
    long[] fields = new Pointer(Library.address(result)).getLongArray(0, 7);
    byte[][] values = new byte[(int) fields[6]][];
    long[] places = values.length == 0 ? null : new Pointer(fields[5]).getLongArray(0, 2 * values.length);
    for (int i = 0; i < values.length; i++) {
      values[i] = Library.bytes(places[2 * i], places[2 * i + 1]);
    }
    return new Reading(REFUSALS[(int) fields[0]], Library.text(fields[3], fields[4]), fields[1], fields[2], values);
  }
}
