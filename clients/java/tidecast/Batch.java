package tidecast;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * Many reads for one call, and then their answers. Once it has grown to its size, using it again makes no garbage.
 * One thread at a time may use it.
 *
 * <pre>
 * batch.clear().query().field("account:7", "limit").field("account:7", "exposure").query().field("mark:fills");
 * reader.readBatch(batch);
 * if (batch.isServed(0)) use(batch.integer(0, 0) - batch.integer(0, 1));
 * </pre>
 *
 * <p>A batch reads either fields or ranges. A query's answer is its own: a number and values, or a refusal.
 */
public final class Batch {
  public static final int MOST_QUERIES = 16_384;

  // The sizes of tidecast.h, and the places in a tidecast_answer and a tidecast_value.
  private static final int QUERY = 32;
  private static final int LEAST_ROOM = 88;
  private static final int ANSWER = 56;
  private static final int SEQUENCE = 8;
  private static final int BOOK = 16;
  private static final int AGE = 24;
  private static final int REASON = 32;
  private static final int VALUES = 40;
  private static final int COUNT = 48;
  private static final int TYPE = 8;
  private static final int NUMBER = 16;
  private static final int DATA = 24;
  private static final int SIZE = 32;
  private static final Reading.Refusal[] REFUSALS = Reading.Refusal.values();
  private static final FieldValue.Type[] TYPES = FieldValue.Type.values();

  private long[] queries = new long[3 * 16];  // For each: its first part, its number and that one's book.
  private int[] parts = new int[4 * 16];  // For each: where its key begins and ends, and an offset and a size.
  private byte[] text = new byte[256];  // The keys. After that of a field comes its name, and a zero.
  private int queryCount;
  private int partCount;
  private int textSize;
  private boolean hasFields;
  private Room answers = Room.none();
  private int answerCount;

  /** The C call that a source has for this kind of batch. */
  interface Call {
    long read(boolean hasFields, long queries, int count, long to, int room);
  }

  /** Drops the queries and the answers. */
  public Batch clear() {
    queryCount = 0;
    partCount = 0;
    textSize = 0;
    answerCount = 0;
    return this;
  }

  /** Begins a query. All that it reads is at one number. */
  public Batch query() {
    return queryAfter(0, 0);
  }

  /** The same, for state no older than {@code sequence}. */
  public Batch queryAfter(SequenceNumber sequence) {
    return queryAfter(sequence.value(), sequence.book());
  }

  public Batch queryAfter(long sequence, long book) {
    if (queryCount == MOST_QUERIES) {
      throw new IllegalArgumentException("a batch may have " + MOST_QUERIES + " queries at most");
    }
    int at = 3 * queryCount;
    if (at == queries.length) {
      queries = Arrays.copyOf(queries, 2 * at);
    }
    queries[at] = partCount;
    queries[at + 1] = sequence;
    queries[at + 2] = book;
    queryCount++;
    answerCount = 0;
    return this;
  }

  /** Adds a field to the last query. The key may be a StringBuilder, since it is copied. */
  public Batch field(CharSequence key, String name) {
    if (name.indexOf('\0') >= 0) {
      throw new TidecastException("a name cannot hold a zero character", false);
    }
    int keyEnd = append(textSize, key);
    int end = append(keyEnd, name);
    text[end] = 0;
    return add(true, keyEnd, end + 1, 0, 0);
  }

  /** For a layout that is one number. */
  public Batch field(CharSequence key) {
    return field(key, "value");
  }

  /** Adds part of a key's value to the last query. */
  public Batch range(CharSequence key, int offset, int size) {
    int end = append(textSize, key);
    return add(false, end, end, offset, size);
  }

  public Batch range(Range range) {
    int end = append(textSize, range.key());
    return add(false, end, end, range.offset(), range.size());
  }

  /** Adds a whole value. */
  public Batch key(CharSequence key) {
    return range(key, 0, Integer.MAX_VALUE);
  }

  /** How many queries it has. */
  public int size() {
    return queryCount;
  }

  public boolean isServed(int query) {
    return word(query, 0) == 0;
  }

  public Reading.Refusal refusal(int query) {
    return REFUSALS[(int) word(query, 0)];
  }

  /** One word, or empty if the query was served. */
  public String reason(int query) {
    if (isServed(query)) {
      return "";
    }
    StringBuilder reason = new StringBuilder();
    for (int at = place(word(query, REASON)); answers.buffer().get(at) != 0; at++) {
      reason.append((char) answers.buffer().get(at));
    }
    return reason.toString();
  }

  public long sequence(int query) {
    return word(query, SEQUENCE);
  }

  public long book(int query) {
    return word(query, BOOK);
  }

  /** Those two together, for passing on. */
  public SequenceNumber number(int query) {
    return new SequenceNumber(sequence(query), book(query));
  }

  /** As Reading.ageMicros(). */
  public long ageMicros(int query) {
    return word(query, AGE);
  }

  /** Of the so-manyth field or range of a query. This and those below throw if the query was refused. */
  public FieldValue.Type type(int query, int index) {
    return TYPES[(int) answers.buffer().getLong(value(query, index) + TYPE)];
  }

  public boolean isMissing(int query, int index) {
    return type(query, index) == FieldValue.Type.MISSING;
  }

  /** This and those below also throw unless the value has that type, so a missing limit is never 0. */
  public long integer(int query, int index) {
    return answers.buffer().getLong(checked(query, index, FieldValue.Type.INTEGER) + NUMBER);
  }

  public String text(int query, int index) {
    return new String(data(checked(query, index, FieldValue.Type.TEXT)), StandardCharsets.UTF_8);
  }

  public byte[] bytes(int query, int index) {
    return data(checked(query, index, FieldValue.Type.BYTES));
  }

  /** Copies bytes, or text as UTF-8, to the start of {@code to}, and returns their size. It makes no garbage. */
  public int copy(int query, int index, byte[] to) {
    boolean isText = type(query, index) == FieldValue.Type.TEXT;
    return copy(checked(query, index, isText ? FieldValue.Type.TEXT : FieldValue.Type.BYTES), to);
  }

  /** C gets copies whose bounds are checked, so that a race for this object cannot make it read elsewhere. */
  void read(Structs structs, Call call) {
    answerCount = 0;
    int count = queryCount;
    int allParts = partCount;
    int size = textSize;
    boolean isOfFields = hasFields;
    int partsAt = count * QUERY;
    int textAt = partsAt + allParts * Structs.RANGE;
    long address = structs.begin(textAt, size);
    ByteBuffer to = structs.buffer().put(textAt, text, 0, size).put(textAt + size, (byte) 0);
    for (int query = 0; query < count; query++) {
      int first = (int) queries[3 * query];
      int end = query + 1 < count ? (int) queries[3 * query + 3] : allParts;
      Objects.checkFromToIndex(first, end, allParts);
      to.putLong(address + partsAt + (long) first * Structs.RANGE).putLong(end - first);
      to.putLong(queries[3 * query + 1]).putLong(queries[3 * query + 2]);
    }
    for (int at = 0; at < 4 * allParts; at += 4) {
      int first = parts[at];
      int end = parts[at + 1];
      Objects.checkFromToIndex(first, end, size);
      to.putLong(address + textAt + first).putLong(end - first);
      to.putLong(isOfFields ? address + textAt + end : parts[at + 2] | (long) parts[at + 3] << 32);
    }
    Room room = answers.atLeast((long) count * LEAST_ROOM + (long) allParts * Structs.VALUE + 1);
    for (long needed; ; room = room.atLeast(needed)) {
      needed = Library.number(call.read(isOfFields, address, count, room.address(), room.buffer().capacity()));
      if (needed <= room.buffer().capacity()) {
        break;
      }
    }
    Reference.reachabilityFence(room.buffer());
    answers = room;
    answerCount = count;
  }

  private Batch add(boolean isField, int keyEnd, int end, int offset, int size) {
    if (queryCount == 0 || partCount > 0 && isField != hasFields) {
      throw new IllegalStateException("begin with query(), and give a batch either fields or ranges");
    }
    if (offset < 0 || size < 0) {
      throw new IllegalArgumentException("an offset or a size is negative");
    }
    int at = 4 * partCount;
    if (at == parts.length) {
      parts = Arrays.copyOf(parts, 2 * at);
    }
    parts[at] = textSize;
    parts[at + 1] = keyEnd;
    parts[at + 2] = offset;
    parts[at + 3] = size;
    partCount++;
    textSize = end;
    hasFields = isField;
    answerCount = 0;
    return this;
  }

  /** Both return where it ends, and leave room for one more byte. */
  private int append(int at, CharSequence word) {
    int size = word.length();
    byte[] to = roomFor(at + size);
    int all = 0;
    for (int index = 0; index < size; index++) {
      char letter = word.charAt(index);
      to[at + index] = (byte) letter;
      all |= letter;
    }
    return all < 0x80 ? at + size : append(at, Library.utf8(word.toString()));
  }

  private int append(int at, byte[] bytes) {
    System.arraycopy(bytes, 0, roomFor(at + bytes.length), at, bytes.length);
    return at + bytes.length;
  }

  private byte[] roomFor(int end) {
    if (end >= text.length) {
      text = Arrays.copyOf(text, 2 * end);
    }
    return text;
  }

  private long word(int query, int place) {
    return answers.buffer().getLong(Objects.checkIndex(query, answerCount) * ANSWER + place);
  }

  private int place(long address) {
    return (int) (address - answers.address());
  }

  private int value(int query, int index) {
    if (!isServed(query)) {
      throw new TidecastException("refused: " + reason(query), false);
    }
    return place(word(query, VALUES)) + Objects.checkIndex(index, (int) word(query, COUNT)) * Structs.VALUE;
  }

  private int checked(int query, int index, FieldValue.Type wanted) {
    int value = value(query, index);
    if (answers.buffer().getLong(value + TYPE) != wanted.ordinal()) {
      throw new TidecastException("the value is " + type(query, index) + ", and not " + wanted, false);
    }
    return value;
  }

  private byte[] data(int value) {
    byte[] bytes = new byte[(int) answers.buffer().getLong(value + SIZE)];
    copy(value, bytes);
    return bytes;
  }

  private int copy(int value, byte[] to) {
    ByteBuffer from = answers.buffer();
    int size = (int) from.getLong(value + SIZE);
    from.get(place(from.getLong(value + DATA)), to, 0, size);
    return size;
  }
}
