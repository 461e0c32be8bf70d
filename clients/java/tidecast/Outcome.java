package tidecast;

import com.sun.jna.Pointer;

/**
 * What became of a write. For a failed guard, {@code clause} counts from 0, {@code reason} is one word, and {@code
 * explanation} is null only if the first reply was lost. Bit n of {@code skippedIfs} is set if the nth onlyIf skipped.
 */
public record Outcome(
    Status status, int clause, long request, long sequence, String reason, long book, Explanation explanation,
    int skippedIfs) {
  /** As in tidecast/write.hpp. */
  public enum Status { APPLIED, GUARD_FAILED, FULL, REJECTED, SKIPPED, UNKNOWN, FENCED }

  private static final Status[] STATUSES = Status.values();

  /** The sequence number with its book, for passing on. */
  public SequenceNumber number() {
    return new SequenceNumber(sequence, book);
  }

  public boolean isApplied() {
    return status == Status.APPLIED;
  }

  /** Copies a tidecast_outcome. Null if it holds none. */
  static Outcome at(long result) {
    long[] fields = new Pointer(Library.address(result)).getLongArray(0, 8);
    int status = (int) fields[0];
    if (status == STATUSES.length) {
      return null;
    }
    String reason = Library.text(fields[4], fields[5]);
    return new Outcome(STATUSES[status], (int) (fields[0] >>> 32), fields[1], fields[2], reason, fields[3],
        Explanation.at(fields[6]), (int) fields[7]);
  }
}
