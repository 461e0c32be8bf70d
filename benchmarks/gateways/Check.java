import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import tidecast.Client;
import tidecast.Field;
import tidecast.Reader;
import tidecast.Reading;
import tidecast.Source;
import tidecast.Write;

/** For benchmarks/bindings. usage: Check SERVER TABLE CALLS, with the plan as its input. */
public final class Check {
  private final long[] numbers =
      new BufferedReader(new InputStreamReader(System.in)).lines().mapToLong(Long::parseLong).toArray();
  private final String[] keys = Arrays.stream(numbers).mapToObj(each -> "account:" + each).toArray(String[]::new);
  private long refused;

  private Check() {}

  public static void main(String[] arguments) {
    Check check = new Check();
    int calls = Integer.parseInt(arguments[2]);
    try (Client client = new Client(List.of(arguments[0]), "java");
        Reader reader = new Reader(Path.of(arguments[1]))) {
      System.out.printf("Java   %6d %6d %6d  %d%n", check.timeWrites(client, calls), check.timeReads(reader, calls),
          check.timeReads(client, calls / 100), check.refused);
    }
  }

  private static void expect(boolean holds) {
    if (!holds) {
      throw new AssertionError("a wrong answer");
    }
  }

  private long timeWrites(Client client, int calls) {
    long start = System.nanoTime();
    try (Write write = new Write()) {
      for (int call = 0; call < calls || client.pending() > 0; call++) {
        if (call < calls) {
          client.submit(write.clear().add(keys[call], "used", 1).atMost(keys[call], "used", 1L << 40));
        }
        expect(call < 4000 || client.next().isApplied());
      }
    }
    return (System.nanoTime() - start) / calls;
  }

  private long timeReads(Source source, int calls) {
    long start = System.nanoTime();
    for (int call = 0; call < calls; call++) {
      Reading got = source.readFields(
          new Field(keys[call], "number"), new Field(keys[call + 1], "number"), new Field(keys[call + 2], "number"));
      refused += got.isServed() ? 0 : 1;
      for (int i = 0; i < 3 && got.isServed(); i++) {
        expect(got.field(i).integer() == numbers[call + i]);
      }
    }
    return (System.nanoTime() - start) / calls;
  }
}
