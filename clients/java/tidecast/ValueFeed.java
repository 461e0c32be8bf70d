package tidecast;

import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;

/** A feed of whole values, which come from a mirror that moves on with each write that it gives. */
public final class ValueFeed extends Feed<Update> {
  private final Mirror mirror;

  ValueFeed(long result) {
    super(result, Update::from);
    mirror = new Mirror(Library.tidecast_mirror_session(Library.tidecast_feed_mirror(result)));
  }

  /** Other threads may read it. Save it only when the program has stored a cursor after the last write. */
  public Mirror mirror() {
    return mirror;
  }

  /**
   * Gives each key and its value at cursor(), however old that is: what a new consumer starts from. Throws if the
   * action moves the feed on before the last page.
   */
  public void contents(BiConsumer<byte[], byte[]> action) {
    each((page, at) -> action.accept(page.values()[2 * at], page.values()[2 * at + 1]));
  }

  /** The same with each key's fields, from a feed of records. */
  public void records(BiConsumer<byte[], Fields> action) {
    each((page, at) -> {
      if (page.records().length == 0) {
        throw new IllegalStateException("open the feed withRecords()");
      }
      action.accept(page.values()[2 * at], page.records()[at]);
    });
  }

  private synchronized void each(ObjIntConsumer<Reading> action) {
    long next = 0;
    long sequence = 0;
    do {
      Reading page = mirror.copy(Library.tidecast_feed_contents(address(), new long[] {next, 0}));
      if (next != 0 && page.sequence() != sequence) {
        throw new IllegalStateException("the feed has moved on");
      }
      sequence = page.sequence();
      for (int at = 0; at < page.values().length / 2; at++) {
        action.accept(page, at);
      }
      next = page.cursor() == null ? 0 : page.cursor().place();
    } while (next != 0);
  }

  @Override
  public void close() {
    super.close();
    mirror.close();
  }
}
