import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tidecast.Client;
import tidecast.ListCursor;
import tidecast.Reader;
import tidecast.Reading;

/** usage: Cursors SERVER TABLE PLACE SEAL. Goes on with a listing, over RESP and locally, and prints each fate. */
public final class Cursors {
  private Cursors() {}

  public static void main(String[] arguments) {
    ListCursor cursor = new ListCursor(Long.parseLong(arguments[2]), Long.parseUnsignedLong(arguments[3]));
    try (Client client = new Client(List.of(arguments[0]), "java");
        Reader reader = new Reader(Path.of(arguments[1]))) {
      reader.setPatience(Duration.ofSeconds(10));
      Reading page;
      do {
        page = client.list("position:", cursor);
      } while (page.refusal() == Reading.Refusal.STALE);
      print(page);
      print(reader.list("position:", cursor));
    }
  }

  private static void print(Reading page) {
    if (page.isServed()) {
      System.out.println("served");
    } else if (page.refusal() == Reading.Refusal.INVALID) {
      System.out.println(page.reason() + " " + page.values().length);
    }
  }
}
