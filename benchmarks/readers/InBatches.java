import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import tidecast.Batch;
import tidecast.Client;
import tidecast.NodeSource;
import tidecast.Reader;

/** Batches, with the time to fill them and to judge their answers. */
public final class InBatches {
  private InBatches() {}

  public static void main(String[] arguments) throws IOException {
    Lone.load(arguments);
    try (Reader reader = new Reader(Path.of(arguments[1]));
        Client client = new Client(List.of(arguments[0].split(",")), null)) {
      time("local", reader, 64);
      time("remote", client, 1024);
    }
  }

  private static void time(String name, NodeSource source, int size) {
    Batch batch = new Batch();
    ByteBuffer value = ByteBuffer.allocate(400).order(ByteOrder.LITTLE_ENDIAN);
    Lone.time(name + " x" + size + " value", size, first -> {
      batch.clear();
      for (int at = first; at < first + size; at++) {
        batch.query().key(Lone.keys[at]);
      }
      source.readBatch(batch);
      int refused = 0;
      for (int at = 0; at < size; at++) {
        refused += batch.isServed(at) ? 0 : 1;
        Lone.expect(!batch.isServed(at)
            || batch.copy(at, 0, value.array()) == 400 && value.getLong(0) == Lone.numbers[first + at]);
      }
      return refused;
    });
    Lone.time(name + " x" + size + " fields", size, first -> {
      batch.clear();
      for (int at = first; at < first + size; at++) {
        batch.query().field(Lone.keys[at], "limit").field(Lone.keys[at], "used");
      }
      source.readBatch(batch);
      int refused = 0;
      for (int at = 0; at < size; at++) {
        refused += batch.isServed(at) ? 0 : 1;
        Lone.expect(!batch.isServed(at)
            || batch.integer(at, 0) == 3 * Lone.numbers[first + at] + 1 && batch.integer(at, 1) >= 0);
      }
      return refused;
    });
  }
}
