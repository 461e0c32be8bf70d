import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import tidecast.Client;
import tidecast.GroupPage;
import tidecast.NodeSource;
import tidecast.Reader;

/** As finder.cpp, for Java. Its arguments are SERVER TABLE ACCOUNTS SECONDS. */
public final class Finder {
  private static int refusals;

  private static long findAll(NodeSource source, boolean isAccount, String part, long lasting) {
    long spent = 0;
    long sum = 0;
    String last = "";
    for (GroupPage page = null; page == null || !page.isServed() || page.cursor() != null;) {
      long start = System.nanoTime();
      page = source.find(
          isAccount ? "pos:?:*" : "pos:*:?", List.of(part.getBytes(UTF_8)), page == null ? null : page.cursor(), 0);
      spent += System.nanoTime() - start;
      refusals += page.isServed() ? 0 : 1;
      for (int at = 0; at < page.keys().length; at++) {
        String key = new String(page.keys()[at], UTF_8);
        ByteBuffer value = ByteBuffer.wrap(page.reading().values()[at]).order(ByteOrder.LITTLE_ENDIAN);
        String[] parts = key.split(":");
        if (key.compareTo(last) <= 0 || !parts[isAccount ? 1 : 2].equals(part)
            || Long.parseLong(parts[1] + parts[2]) != value.getLong(8)) {
          throw new AssertionError("a wrong answer at " + key);
        }
        last = key;
        sum += value.getLong(0);
        lasting -= value.getLong(16);
      }
    }
    if (lasting != 0 || isAccount && sum != 0) {
      throw new AssertionError("a wrong answer at " + part);
    }
    return spent;
  }

  public static void main(String[] arguments) {
    long accounts = Long.parseLong(arguments[2]);
    long nanoseconds = (long) (Double.parseDouble(arguments[3]) * 1e9);
    for (NodeSource source : List.of(new Reader(Path.of(arguments[1])), new Client(List.of(arguments[0]), null))) {
      for (boolean isAccount : List.of(true, false)) {
        StringBuilder times = new StringBuilder();
        refusals = 0;
        for (long end = System.nanoTime() + nanoseconds; System.nanoTime() < end;) {
          long rank = (long) (Math.random() < 0.5 ? Math.pow(accounts, Math.random()) : Math.random() * accounts);
          times.append(' ').append(isAccount ? findAll(source, true, "%07d".formatted(rank * 7919 % accounts), 30)
                                             : findAll(source, false, "%06d".formatted(rank % 10), accounts / 10));
        }
        System.out.println(refusals + times.toString());
      }
    }
  }
}
