package tidecast;

import java.nio.ByteBuffer;
import java.util.List;

/** A key's value, seen through its layout. A key with no layout has no fields. */
public record Fields(List<FieldValue> all) {
  /** Throws if no such field is declared. */
  public FieldValue get(String name) {
    return all.stream().filter(field -> field.name().equals(name)).findFirst()
        .orElseThrow(() -> new TidecastException("the key has no field " + name, false));
  }

  /** Reads a record of tidecast_reading_copy or tidecast_feed_copy. */
  static Fields from(ByteBuffer copy) {
    FieldValue[] all = new FieldValue[(int) copy.getLong()];
    for (int at = 0; at < all.length; at++) {
      all[at] = FieldValue.from(copy);
    }
    return new Fields(List.of(all));
  }
}
