import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import tidecast.Client;
import tidecast.Mirror;
import tidecast.NodeSource;
import tidecast.Reader;
import tidecast.Reading;
import tidecast.SequenceNumber;
import tidecast.Source;
import tidecast.Write;

/** As books.c. */
public final class Books {
  private Books() {}

  public static void main(String[] arguments) throws InterruptedException {
    Duration patience = Duration.ofSeconds(30);
    try (Client client = new Client(List.of(arguments[0]), "java");
        Reader reader = new Reader(Path.of(arguments[1]));
        Mirror mirror = client.mirror(new Mirror.Options(List.of()).withStaleness(patience));
        var feed = client.changes(List.of(), null);
        Write write = new Write()) {
      reader.setPatience(patience);
      SequenceNumber own = client.write(write.put("j", new byte[1])).number();
      assert feed.next().number().book() == own.book() && client.number().equals(SequenceNumber.parse("" + own));
      for (var number : List.of(own, SequenceNumber.parse(arguments[2]), new SequenceNumber(own.value(), 0))) {
        for (Source source : List.of(client, reader, mirror)) {
          print(() -> source.readAfter(number), own);
        }
        for (NodeSource source : List.of(client, reader)) {
          print(() -> source.find("pos:*:?", List.of(new byte[] {'x'}), null, number).reading(), own);
        }
        System.out.println(switch (client.write(write.clear().unchanged("old", number)).status()) {
          case APPLIED -> "served";
          case GUARD_FAILED -> "discarded";
          case REJECTED -> "needs_book";
          default -> "other";
        });
      }
    }
  }

  private static void print(Supplier<Reading> read, SequenceNumber own) {
    Reading reading;
    do {
      reading = read.get();
    } while (reading.refusal() == Reading.Refusal.STALE || reading.refusal() == Reading.Refusal.BEHIND);
    System.out.println(reading.isServed() && reading.book() == own.book() ? "served" : reading.reason());
  }
}
