package tidecast;

import com.sun.jna.Memory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Reads a node's table straight from shared memory. Threads that share one take turns. */
public final class Reader extends NodeSource {
  private static final long NAP_NANOS = 1_000;  // The kernel's usual timer slack adds 50,000.

  public Reader(Path table) {
    super(Library.tidecast_reader_open(Library.terminated(table)));
  }

  /** A read that its own node refuses as stale or behind goes to another node. It never returns a lower number. */
  public Reader(Path table, Client.Options options) {
    super(open(table, options));
  }

  public Reader(Path table, List<String> servers) {
    this(table, new Client.Options(servers));
  }

  /** Why it has no other node to ask just now. Empty if it has one. */
  public synchronized String trouble() {
    return Library.text(Library.tidecast_reader_trouble(address()));
  }

  /** How long a read may spin for freshness before it is refused. The default is 1 ms. */
  public synchronized void setPatience(Duration patience) {
    Library.tidecast_reader_set_patience(address(), TimeUnit.MICROSECONDS.convert(patience));
  }

  /** A read whose ageMicros() would be greater counts as stale. Zero, the default, sets no limit. */
  public synchronized void setMaxAge(Duration age) {
    Library.tidecast_reader_set_max_age(address(), Library.maxAge(age));
  }

  /**
   * Sleeps until the key does not have that value, or its read is refused, and returns that read. Empty if neither
   * happens in time. A null value waits for the key to exist. It can miss a change that is undone at once.
   */
  public Optional<Reading> await(String key, byte[] value, Duration timeout) throws InterruptedException {
    return await(List.of(key), new byte[][] {value}, timeout);
  }

  /** The same for several keys, each with its value. */
  public Optional<Reading> await(List<String> keys, byte[][] values, Duration timeout) throws InterruptedException {
    if (keys.size() != values.length) {
      throw new IllegalArgumentException("await() needs one value for each key");
    }
    try (Memory names = Library.utf8Array(keys); Memory known = Library.array(Arrays.asList(values))) {
      long[] reading = new long[1];
      // It sleeps here and not in the library, so that other threads can read meanwhile, or interrupt it.
      for (long began = System.nanoTime(); !Thread.interrupted(); LockSupport.parkNanos(NAP_NANOS)) {
        synchronized (this) {
          if (Library.number(Library.tidecast_reader_wait(address(), names, known, values.length, 0, reading)) > 0) {
            return Optional.of(copy(reading[0]));
          }
        }
        if (System.nanoTime() - began >= TimeUnit.NANOSECONDS.convert(timeout)) {
          return Optional.empty();
        }
      }
    }
    throw new InterruptedException();
  }

  @Override
  long read(long after, long ranges, int count) {
    return Library.tidecast_reader_read(address(), after, ranges, count);
  }

  @Override
  long readFields(long after, long fields, int count) {
    return Library.tidecast_reader_read_fields(address(), after, fields, count);
  }

  @Override
  long readRecords(long after, long keys, int count) {
    return Library.tidecast_reader_read_records(address(), after, keys, count);
  }

  @Override
  long readBatch(boolean hasFields, long queries, int count, long to, int room) {
    return hasFields
        ? Library.tidecast_reader_read_fields_batch(address(), queries, count, to, room)
        : Library.tidecast_reader_read_batch(address(), queries, count, to, room);
  }

  @Override
  long list(byte[] prefix, int size, long[] cursor) {
    return Library.tidecast_reader_list(address(), prefix, size, cursor);
  }

  @Override
  long find(long after, byte[] pattern, long parts, int count, byte[] from, boolean withRecords) {
    return withRecords
        ? Library.tidecast_reader_find_records(address(), after, pattern, parts, count, from, from.length)
        : Library.tidecast_reader_find(address(), after, pattern, parts, count, from, from.length);
  }

  @Override
  void free(long handle) {
    Library.tidecast_reader_close(handle);
  }

  private static long open(Path table, Client.Options options) {
    try (Memory struct = options.toC()) {
      return Library.address(Library.tidecast_reader_open_with(Library.terminated(table), struct));
    }
  }
}
