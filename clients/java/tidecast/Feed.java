package tidecast;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * Gives each acknowledged write once, whole and in order. Another thread may interrupt or close it while it waits.
 *
 * <p>Its calls throw FeedBrokenException. Once it has waited for the client's timeout with no node answering, they
 * throw a TidecastException that isUnavailable(), and may be made again.
 */
public class Feed<T> extends Handle {
  private static final long LONGEST_CALL_MICROS = 50_000;

  private final BiFunction<ByteBuffer, Boolean, T> parse;
  private final long book;
  private volatile long sequence;
  private volatile boolean isClosing;
  private Room room = Room.none().atLeast(4096);

  Feed(long result, BiFunction<ByteBuffer, Boolean, T> parse) {
    super(result);
    this.parse = parse;
    SequenceNumber cursor = SequenceNumber.parse(Library.text(Library.tidecast_feed_cursor(result)));
    book = cursor.book();
    sequence = cursor.value();
  }

  /** Waits for the next write. */
  public Event<T> next() throws InterruptedException {
    return next(ChronoUnit.FOREVER.getDuration()).orElseThrow();
  }

  /** The next write, if it comes in time. */
  public Optional<Event<T>> next(Duration timeout) throws InterruptedException {
    Event<T> event = take(0);
    if (event == null) {
      long most = TimeUnit.MICROSECONDS.convert(timeout);
      long began = System.nanoTime();
      for (long left = most; event == null && left > 0; left = most - (System.nanoTime() - began) / 1000) {
        event = take(Math.min(left, LONGEST_CALL_MICROS));
      }
    }
    return Optional.ofNullable(event);
  }

  /** For going on after all the writes that it has given. It also moves while next() gives none. */
  public String cursor() {
    return new SequenceNumber(sequence, book).toString();
  }

  /** The number in that cursor. */
  public long sequence() {
    return sequence;
  }

  @Override
  public void close() {
    isClosing = true;  // A waiting thread would otherwise keep taking the monitor.
    super.close();
  }

  @Override
  void free(long handle) {
    Library.tidecast_feed_close(handle);
  }

  private synchronized Event<T> take(long micros) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    if (isClosing) {
      throw new IllegalStateException("it is closed");
    }
    // A feed's mirror has the write from here on, so no interrupt may keep it from the program.
    ByteBuffer copy = copyNext(micros);
    long cursor = copy.getLong();
    long number = copy.getLong();
    long unixMicros = copy.getLong();
    int count = (int) copy.getLong();
    boolean hasRecords = copy.getLong() != 0;
    List<T> changes = new ArrayList<>(count);
    while (changes.size() < count) {
      changes.add(parse.apply(copy, hasRecords));
    }
    Event<T> event = number == 0 ? null : new Event<>(number, unixMicros, changes, book);
    sequence = cursor;
    return event;
  }

  private ByteBuffer copyNext(long micros) {
    ByteBuffer copy = room.buffer().clear();
    long size = Library.number(Library.tidecast_feed_copy(address(), sequence, micros, room.address(), copy.capacity()));
    if (size <= copy.capacity()) {
      return copy;
    }
    room = room.atLeast(size);
    return copyNext(0);
  }
}
