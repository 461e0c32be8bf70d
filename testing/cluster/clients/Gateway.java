import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import tidecast.Client;
import tidecast.Field;
import tidecast.ListCursor;
import tidecast.Outcome;
import tidecast.Range;
import tidecast.Reader;
import tidecast.Reading;
import tidecast.TidecastException;
import tidecast.Write;

/** usage: Gateway SERVER TABLE COUNT. Uses the Java binding, and prints what it saw and how long that took. */
public final class Gateway {
  private Gateway() {}

  public static void main(String[] arguments) {
    String ca = System.getenv("GATEWAY_TLS_CA");
    Client.Options options = new Client.Options(List.of(arguments[0]), "java", System.getenv("GATEWAY_USER"),
        System.getenv("GATEWAY_PASSWORD"), ca == null ? null : Path.of(ca), null);
    try (Client client = new Client(options);
        Reader reader = new Reader(Path.of(arguments[1]));
        Write write = new Write()) {
      reader.setPatience(java.time.Duration.ofSeconds(10));
      List.of("exposure:é", "desk", "limit").forEach(key -> client.declare(key, "INT"));
      write.putDefaultInt("exposure:é", 0).add("exposure:é", 0, 600).atMost("exposure:é", 0, 1000);
      write.putInt("desk", 1).patchInt("desk", 0, 2).atLeast("desk", 0, 2);
      System.out.println(client.write(write).status());
      Outcome second = client.write(write);
      System.out.println(second.status() + " " + second.clause() + " " + second.reason());
      write.clear().putInt("limit", 601).atMostKey("exposure:é", 0, "limit", 0);
      Outcome third = client.write(write.atLeastKey("exposure:é", 0, "limit", 0));
      System.out.println(third.clause() + " " + third.reason());
      client.write(write.clear().put("exposure:text", "10000000".getBytes()).put("empty", new byte[0]));

      Range[] ranges = {Range.of("exposure:é", 0, 8), Range.whole("none"), Range.whole("empty")};
      for (Reading each : List.of(client.read(ranges), reader.readAfter(client.sequence(), ranges))) {
        System.out.println(ByteBuffer.wrap(each.values()[0]).order(ByteOrder.LITTLE_ENDIAN).getLong() + " "
            + each.values()[1] + " " + each.values()[2].length);
      }
      try {
        reader.readFields(new Field("exposure:text")).field(0).integer();
      } catch (TidecastException refusal) {
        System.out.println("text is refused");
      }
      List<Runnable> ambiguous = List.of(
          () -> write.clear().remove("limit:\uD842"), () -> client.read("limit:\uDFB7\uD842"),
          () -> new Client(List.of(arguments[0]), "desk\0a").close());
      for (Runnable call : ambiguous) {
        try {
          call.run();
          System.out.println("ambiguous text is taken");
        } catch (TidecastException refusal) {
          write.clear().remove("limit:\uD842\uDFB7");
        }
      }
      TreeSet<Integer> sizes = new TreeSet<>();
      ListCursor cursor = null;
      do {
        Reading page = reader.list("exposure:", cursor);
        List.of(page.values()).forEach(key -> sizes.add(key.length));
        cursor = page.cursor();
      } while (cursor != null);
      System.out.println(sizes);

      time(client, reader, write, Integer.parseInt(arguments[2]));
      try (Client rival = new Client(options)) {
        System.out.println(rival.lastOutcome().orElseThrow().status() + " " + client.write(write).status());
      }
    }
  }

  private static void time(Client client, Reader reader, Write write, int count) {
    long start = System.nanoTime();
    int applied = 0;
    for (int i = 0; i < count; i++) {
      client.submit(write.clear().add("exposure:é", 0, 1));
      if (client.pending() > 4000) {
        applied += client.next().isApplied() ? 1 : 0;
      }
    }
    while (client.pending() > 0) {
      applied += client.next().isApplied() ? 1 : 0;
    }
    long written = System.nanoTime();
    Field exposure = new Field("exposure:é");
    int right = 0;
    for (int i = 0; i < count; i++) {
      right += reader.readFieldsAfter(client.number(), exposure).field(0).integer() == 600 + count ? 1 : 0;
    }
    System.out.println(applied + " " + right);
    System.err.printf("%d ns a write, %d ns a read%n", (written - start) / count, (System.nanoTime() - written) / count);
  }
}
