package tidecast;

import java.util.List;

/** One acknowledged write, as far as it concerns a feed's prefixes. Its time is by the primary's clock. */
public record Event<T>(long sequence, long unixMicros, List<T> changes, long book) {
  /** The sequence number with its book, for passing on. */
  public SequenceNumber number() {
    return new SequenceNumber(sequence, book);
  }
}
