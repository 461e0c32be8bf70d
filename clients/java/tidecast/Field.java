package tidecast;

/** One field of a key that has a layout. */
public record Field(String key, String name) {
  /** For a layout that is one number. */
  public Field(String key) {
    this(key, "value");
  }

  /** Each one's key and terminated name, in turns. */
  static byte[][] words(Field... fields) {
    byte[][] words = new byte[2 * fields.length][];
    for (int at = 0; at < fields.length; at++) {
      words[2 * at] = Library.utf8(fields[at].key);
      words[2 * at + 1] = Library.terminated(fields[at].name);
    }
    return words;
  }
}
