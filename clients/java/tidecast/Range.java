package tidecast;

/** Part of a key's value. What lies past the value's end is left out. */
public record Range(byte[] key, int offset, int size) {
  public Range {
    if (offset < 0 || size < 0) {
      throw new IllegalArgumentException("an offset or a size is negative");
    }
  }

  public static Range of(String key, int offset, int size) {
    return new Range(Library.utf8(key), offset, size);
  }

  public static Range whole(String key) {
    return of(key, 0, Integer.MAX_VALUE);
  }
}
