package tidecast;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Clauses that run in order, all or none. Keys are sent as UTF-8. Close it, or clear it and use it again. */
public final class Write extends Handle {
  private enum Verb {
    PUT, DEFAULT, REMOVE, PATCH, ADD, AT_MOST, AT_LEAST, EQUALS, ABSENT, AT_MOST_KEY, AT_LEAST_KEY,
    PUT_INT, DEFAULT_INT, PATCH_INT, EXISTS, RECENT
  }

  // A direct buffer costs too much to have one for each Write.
  private static final ThreadLocal<Structs> STRUCTS = ThreadLocal.withInitial(Structs::new);

  public Write() {
    super(Library.tidecast_write_new());
  }

  /** Names every field of the key's layout, but may leave out those that were added last. */
  public Write putFields(String key, FieldValue... values) {
    return fields(Verb.PUT, key, values);
  }

  /** Makes the record if the key is missing, and otherwise gives it only the fields that it lacks. */
  public Write putDefaultFields(String key, FieldValue... values) {
    return fields(Verb.DEFAULT, key, values);
  }

  public Write patchFields(String key, FieldValue... values) {
    return fields(Verb.PATCH, key, values);
  }

  public Write add(String key, String field, long number) {
    return fields(Verb.ADD, key, FieldValue.of(field, number));
  }

  /** Adds what a field of source holds, multiplied by times. */
  public Write addKey(String key, String field, String source, String sourceField, long times) {
    return product(times, new Field(key, field), new Field(source, sourceField));
  }

  /** The same, divided by a field of over, and rounded towards zero. */
  public Write addKey(
      String key, String field, String source, String sourceField, long times, String over, String overField) {
    return product(times, new Field(key, field), new Field(source, sourceField), new Field(over, overField));
  }

  public Write atMost(String key, String field, long number) {
    return fields(Verb.AT_MOST, key, FieldValue.of(field, number));
  }

  public Write atLeast(String key, String field, long number) {
    return fields(Verb.AT_LEAST, key, FieldValue.of(field, number));
  }

  /** As atMost, against what a field of boundKey holds when the write is decided. */
  public Write atMostKey(String key, String field, String boundKey, String boundField) {
    return bound(Verb.AT_MOST_KEY, new Field(key, field), new Field(boundKey, boundField));
  }

  public Write atLeastKey(String key, String field, String boundKey, String boundField) {
    return bound(Verb.AT_LEAST_KEY, new Field(key, field), new Field(boundKey, boundField));
  }

  public Write equalTo(String key, FieldValue value) {
    return fields(Verb.EQUALS, key, value);
  }

  /** This and the next are for keys with no layout. */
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

  /** This and the next are for a layout that is one number, whose field is called "value". */
  public Write putInt(String key, long number) {
    return clause(Verb.PUT_INT, key, 0, number, null);
  }

  public Write putDefaultInt(String key, long number) {
    return clause(Verb.DEFAULT_INT, key, 0, number, null);
  }

  /** Here and below, an INT field's exact offset stands for its name. */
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

  public Write exists(String key) {
    return clause(Verb.EXISTS, key, 0, 0, null);
  }

  /** The field holds microseconds since 1970, and is no older than that when the primary decides the write. */
  public Write recent(String key, String field, Duration age) {
    return fields(Verb.RECENT, key, FieldValue.of(field, TimeUnit.MICROSECONDS.convert(age)));
  }

  /** A guard must follow. Unless that holds, so many changes after it are skipped, and the write goes on. */
  public synchronized Write onlyIf(int count) {
    Library.number(Library.tidecast_write_only_if(address(), count));
    return this;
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

  private synchronized Write fields(Verb verb, String key, FieldValue... values) {
    byte[][] names = new byte[values.length][];
    int size = 0;
    for (int at = 0; at < values.length; at++) {
      names[at] = Library.terminated(Objects.requireNonNull(values[at].name()));
      size += names[at].length + values[at].data().length;
    }
    Structs structs = STRUCTS.get();
    long first = structs.begin(values.length * Structs.VALUE, size);
    for (int at = 0; at < values.length; at++) {
      structs.pointer(names[at]).put(values[at].type().ordinal()).put(values[at].number()).bytes(values[at].data());
    }
    byte[] name = Library.utf8(key);
    Library.number(Library.tidecast_write_fields(address(), verb.ordinal(), name, name.length, first, values.length));
    return this;
  }

  private synchronized Write bound(Verb verb, Field field, Field bound) {
    long first = layOut(field, bound);
    Library.number(Library.tidecast_write_bound(address(), verb.ordinal(), first, first + Structs.FIELD));
    return this;
  }

  private synchronized Write product(long times, Field... fields) {
    long first = layOut(fields);
    long over = fields.length > 2 ? first + 2 * Structs.FIELD : 0;
    Library.number(Library.tidecast_write_add_key(address(), first, first + Structs.FIELD, times, over));
    return this;
  }

  /** Returns the address of the first tidecast_field. */
  private static long layOut(Field... fields) {
    byte[][] words = Field.words(fields);
    Structs structs = STRUCTS.get();
    long first = structs.begin(fields.length * Structs.FIELD, Structs.size(words));
    for (int at = 0; at < words.length; at += 2) {
      structs.bytes(words[at]).pointer(words[at + 1]);
    }
    return first;
  }

  @Override
  void free(long handle) {
    Library.tidecast_write_free(handle);
  }
}
