package tidecast;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** What one field holds, or what a write gives it. */
public record FieldValue(String name, Type type, long number, byte[] data) {
  /**
   * A field is MISSING if its key does not exist, or its record is older than it. Only a patch has a PART, whose
   * {@code data} replaces the bytes at offset {@code number} of the field.
   */
  public enum Type { MISSING, INTEGER, TEXT, BYTES, PART }

  private static final Type[] TYPES = Type.values();

  public static FieldValue of(String name, long number) {
    return new FieldValue(name, Type.INTEGER, number, new byte[0]);
  }

  public static FieldValue of(String name, String text) {
    return new FieldValue(name, Type.TEXT, 0, Library.utf8(text));
  }

  public static FieldValue of(String name, byte[] bytes) {
    return new FieldValue(name, Type.BYTES, 0, Objects.requireNonNull(bytes));
  }

  public boolean isMissing() {
    return type == Type.MISSING;
  }

  /** This and the next two throw unless the field has that type, so a missing limit is never 0. */
  public long integer() {
    return checked(Type.INTEGER).number;
  }

  public String text() {
    return new String(checked(Type.TEXT).data, StandardCharsets.UTF_8);
  }

  public byte[] bytes() {
    return checked(Type.BYTES).data;
  }

  static FieldValue from(ByteBuffer copy) {
    Type type = TYPES[(int) copy.getLong()];
    long number = copy.getLong();
    return new FieldValue(new String(Room.take(copy), StandardCharsets.UTF_8), type, number, Room.take(copy));
  }

  private FieldValue checked(Type wanted) {
    if (type != wanted) {
      throw new TidecastException("the field " + name + " is " + type + ", and not " + wanted, false);
    }
    return this;
  }
}
