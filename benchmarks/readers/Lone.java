import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import tidecast.Field;
import tidecast.Reader;
import tidecast.Reading;

/** Lone local checks. plan.hpp explains the arguments and the accounts. */
public final class Lone {
  static long[] numbers;
  static String[] keys;
  private static long nanos;

  private Lone() {}

  public static void main(String[] arguments) throws IOException {
    load(arguments);
    try (Reader reader = new Reader(Path.of(arguments[1]))) {
      time("local value", 1, at -> {
        Reading got = reader.read(keys[at]);
        expect(!got.isServed() || got.values()[0].length == 400
            && ByteBuffer.wrap(got.values()[0]).order(ByteOrder.LITTLE_ENDIAN).getLong() == numbers[at]);
        return got.isServed() ? 0 : 1;
      });
      time("local fields", 1, at -> {
        Reading got = reader.readFields(new Field(keys[at], "limit"), new Field(keys[at], "used"));
        expect(!got.isServed() || got.field(0).integer() == 3 * numbers[at] + 1 && got.field(1).integer() >= 0);
        return got.isServed() ? 0 : 1;
      });
    }
  }

  static void load(String[] arguments) throws IOException {
    numbers = Files.readAllLines(Path.of(arguments[2])).stream().mapToLong(Long::parseLong).toArray();
    keys = Arrays.stream(numbers).mapToObj(each -> "account:" + each).toArray(String[]::new);
    nanos = (long) (Double.parseDouble(arguments[3]) * 1e9);
  }

  static void expect(boolean holds) {
    if (!holds) {
      throw new AssertionError("a wrong answer");
    }
  }

  /** As Plan::time(), after as long a warm-up. */
  static void time(String row, int size, IntUnaryOperator step) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (boolean counts : new boolean[] {false, true}) {
      long checks = 0;
      long refused = 0;
      long bytes = threads.getCurrentThreadAllocatedBytes();
      long began = System.nanoTime();
      for (int at = 0; checks % 64 != 0 || System.nanoTime() - began < nanos; checks += size, at += size) {
        at = at + size > keys.length ? 0 : at;
        refused += step.applyAsInt(at);
      }
      long took = System.nanoTime() - began;
      bytes = threads.getCurrentThreadAllocatedBytes() - bytes;
      if (counts) {
        System.out.printf("Java %s (%d B)\t%d\t%d%n", row, bytes / checks, took / (checks - refused), refused);
      }
    }
  }
}
