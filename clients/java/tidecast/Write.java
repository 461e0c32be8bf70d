package tidecast;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/** Clauses that run in order, all or none. Keys are sent as UTF-8. Close it, or clear it and use it again. */
public final class Write extends Handle {
  private enum Verb {
    PUT, DEFAULT, REMOVE, PATCH, ADD, AT_MOST, AT_LEAST, EQUALS, ABSENT, AT_MOST_KEY, AT_LEAST_KEY,
    PUT_INT, DEFAULT_INT, PATCH_INT
  }

  public Write() {
    super(Library.tidecast_write_new());
  }

  /** The eight bytes that add, atMost and atLeast work on. */
  public static byte[] int64(long number) {
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(number).array();
  }

  public Write put(String key, byte[] bytes) {
    return clause(Verb.PUT, key, 0, 0, Objects.requireNonNull(bytes));
  }

  public Write putDefault(String key, byte[] bytes) {
    return clause(Verb.DEFAULT, key, 0, 0, Objects.requireNonNull(bytes));
  }

  public Write remove(String key) {
    return clause(Verb.REMOVE, key, 0, 0, null);
  }

  public Write patch(String key, int offset, byte[] bytes) {
    return clause(Verb.PATCH, key, offset, 0, Objects.requireNonNull(bytes));
  }

  /** This and the next two store the int64 that add and the guards work on. */
  public Write putInt(String key, long number) {
    return clause(Verb.PUT_INT, key, 0, number, null);
  }

  public Write putDefaultInt(String key, long number) {
    return clause(Verb.DEFAULT_INT, key, 0, number, null);
  }

  public Write patchInt(String key, int offset, long number) {
    return clause(Verb.PATCH_INT, key, offset, number, null);
  }

  public Write add(String key, int offset, long number) {
    return clause(Verb.ADD, key, offset, number, null);
  }

  public Write atMost(String key, int offset, long number) {
    return clause(Verb.AT_MOST, key, offset, number, null);
  }

  public Write atLeast(String key, int offset, long number) {
    return clause(Verb.AT_LEAST, key, offset, number, null);
  }

  /** As atMost, against the int64 that boundKey holds when the write is decided. */
  public Write atMostKey(String key, int offset, String boundKey, int boundOffset) {
    return clause(Verb.AT_MOST_KEY, key, offset, boundOffset, Library.utf8(boundKey));
  }

  public Write atLeastKey(String key, int offset, String boundKey, int boundOffset) {
    return clause(Verb.AT_LEAST_KEY, key, offset, boundOffset, Library.utf8(boundKey));
  }

  public Write equalTo(String key, int offset, byte[] bytes) {
    return clause(Verb.EQUALS, key, offset, 0, Objects.requireNonNull(bytes));
  }

  /** As the next, for a bare number. */
  public Write unchanged(String key, long sequence) {
    return unchanged(key, new SequenceNumber(sequence, 0));
  }

  public synchronized Write unchanged(String key, SequenceNumber sequence) {
    byte[] name = Library.utf8(key);
    Library.number(Library.tidecast_write_unchanged(address(), name, name.length, sequence.toC()));
    return this;
  }

  public Write absent(String key) {
    return clause(Verb.ABSENT, key, 0, 0, null);
  }

  public synchronized Write clear() {
    Library.tidecast_write_clear(address());
    return this;
  }

  private synchronized Write clause(Verb verb, String key, int offset, long number, byte[] bytes) {
    byte[] name = Library.utf8(key);
    int size = bytes == null ? 0 : bytes.length;
    Library.number(
        Library.tidecast_write_clause(address(), verb.ordinal(), name, name.length, offset, number, bytes, size));
    return this;
  }

  @Override
  void free(long handle) {
    Library.tidecast_write_free(handle);
  }
}
