package tidecast;

/**
 * A sequence number with its book, since two books may give one number to different writes. With a book of 0 it is
 * bare, as a long is. A restored cluster refuses a bare number unless it inherited it.
 */
public record SequenceNumber(long value, long book) {
  /** Takes what toString() gives, or a feed's cursor. */
  public static SequenceNumber parse(String text) {
    if (!text.matches("([0-9a-fA-F]{16}:)?[0-9]{1,16}")) {
      throw new IllegalArgumentException("a sequence number looks like 5f3c0e9a71d2b846:12");
    }
    int colon = text.indexOf(':');
    long book = colon < 0 ? 0 : Long.parseUnsignedLong(text.substring(0, colon), 16);
    return new SequenceNumber(Long.parseLong(text.substring(colon + 1)), book);
  }

  /** A tidecast_number. */
  long[] toC() {
    return new long[] {value, book};
  }

  /** book:number, as RESP takes it. */
  @Override
  public String toString() {
    return (book == 0 ? "" : String.format("%016x:", book)) + value;
  }
}
