package tidecast;

import com.sun.jna.Pointer;

/**
 * What a failed clause was looking at, as in tidecast/write.hpp. The name of {@code found} is its field, and both
 * values are MISSING unless a comparison failed. {@code boundKey} is null unless the bound was a stored one.
 */
public record Explanation(String key, FieldValue found, String boundKey, FieldValue bound) {
  /** Copies a tidecast_explanation. */
  static Explanation at(long address) {
    if (address == 0) {
      return null;
    }
    long[] fields = new Pointer(address).getLongArray(0, 14);
    String boundKey = fields[7] == 0 ? null : Library.text(fields[7], fields[8]);
    return new Explanation(Library.text(fields[0], fields[1]), value(fields, 2), boundKey, value(fields, 9));
  }

  private static FieldValue value(long[] fields, int at) {
    FieldValue.Type type = FieldValue.Type.values()[(int) fields[at + 1]];
    return new FieldValue(Library.text(fields[at]), type, fields[at + 2], Library.bytes(fields[at + 3], fields[at + 4]));
  }
}
