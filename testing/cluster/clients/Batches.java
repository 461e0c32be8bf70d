import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tidecast.Batch;
import tidecast.Client;
import tidecast.Field;
import tidecast.FieldValue;
import tidecast.Mirror;
import tidecast.Reader;
import tidecast.Reading;
import tidecast.SequenceNumber;
import tidecast.Source;

/** For test_batches.py, which says what it does. */
public final class Batches {
  private static final Batch BATCH = new Batch();
  private static boolean showsAges;

  private Batches() {}

  public static void main(String[] arguments) {
    showsAges = arguments.length > 4;
    Duration maxAge = Duration.ofNanos(showsAges ? 1000 * Long.parseLong(arguments[4]) : 0);
    Client.Options options =
        new Client.Options(List.of(arguments[2].split(",")), null, null, null, null, null, Duration.ofSeconds(1))
            .withFallbackTimeout(Duration.ofMillis(Long.parseLong(arguments[3]))).withMaxAge(maxAge);
    try (Source source = switch (arguments[0]) {
      case "remote" -> new Client(options);
      case "mirror" -> new Client(options).mirror(
          new Mirror.Options(List.of()).withStaleness(Duration.ofMillis(Long.parseLong(arguments[3]))));
      case "local" -> new Reader(Path.of(arguments[1]));
      default -> new Reader(Path.of(arguments[1]), options);
    }) {
      if (arguments[0].equals("local")) {
        ((Reader) source).setMaxAge(maxAge);
      }
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines()
          .forEach(line -> System.out.println(answer(source, line.split(" "))));
    }
  }

  private static String answer(Source source, String[] words) {
    if (words[0].equals("lone")) {
      Reading got = source.readFieldsAfter(after(words, 1), new Field(words[1], "a"), new Field(words[1], "b"));
      return !got.isServed() ? got.reason() + ";"
          : show(got.ageMicros(), got.number()) + show(got.field(0)) + show(got.field(1)) + ";";
    }
    if (words[0].equals("garbage")) {
      garbage(source, words[1]);
      return garbage(source, words[1]) + ";";
    }
    boolean hasFields = words[0].equals("fields");
    BATCH.clear();
    try {
      for (int at = 1; at < words.length; at += 3) {
        BATCH.queryAfter(after(words, at));
        if (hasFields) {
          BATCH.field(words[at], "a").field(words[at], "b");
        } else {
          BATCH.range(words[at], 16, 4);
        }
      }
    } catch (IllegalArgumentException error) {
      return error.getMessage() + ";";
    }
    source.readBatch(BATCH);
    StringBuilder line = new StringBuilder();
    for (int query = 0; query < BATCH.size(); query++) {
      line.append(BATCH.isServed(query) ? show(BATCH.ageMicros(query), BATCH.number(query)) : BATCH.reason(query));
      for (int at = 0; BATCH.isServed(query) && at < (hasFields ? 2 : 1); at++) {
        line.append(' ').append(BATCH.isMissing(query, at) ? "None"
            : hasFields ? BATCH.integer(query, at) : new String(BATCH.bytes(query, at), StandardCharsets.UTF_8));
      }
      line.append(';');
    }
    return line.toString();
  }

  /** The bytes that this thread allocates for each call. */
  private static long garbage(Source source, String key) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] tag = new byte[4];
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int call = 0; call < 1000; call++) {
      source.readBatch(BATCH.clear().query().field(key, "a").query().field(key, "tag"));
      assert !BATCH.isServed(0) || BATCH.integer(0, 0) >= 0 && BATCH.sequence(0) > 0;
      assert !BATCH.isServed(1) || BATCH.copy(1, 0, tag) == 4;
    }
    return (threads.getCurrentThreadAllocatedBytes() - before) / 1000;
  }

  private static SequenceNumber after(String[] words, int at) {
    return new SequenceNumber(Long.parseLong(words[at + 1]), Long.parseUnsignedLong(words[at + 2]));
  }

  private static String show(long age, SequenceNumber number) {
    return (showsAges ? age + " " : "") + number.value() + " " + Long.toUnsignedString(number.book());
  }

  private static String show(FieldValue field) {
    return " " + (field.isMissing() ? "None" : field.integer());
  }
}
