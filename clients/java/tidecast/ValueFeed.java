package tidecast;

import java.util.function.BiConsumer;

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
  public synchronized void contents(BiConsumer<byte[], byte[]> action) {
    long next = 0;
    long sequence = 0;
    do {
      Reading page = mirror.copy(Library.tidecast_feed_contents(address(), new long[] {next, 0}));
      if (next != 0 && page.sequence() != sequence) {
        throw new IllegalStateException("the feed has moved on");
      }
      sequence = page.sequence();
      for (int at = 0; at < page.values().length; at += 2) {
        action.accept(page.values()[at], page.values()[at + 1]);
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
