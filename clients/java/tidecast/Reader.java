package tidecast;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Reads a node's table straight from shared memory. Threads that share one take turns. */
public final class Reader extends Source {
  public Reader(Path table) {
    super(Library.tidecast_reader_open(Library.terminated(table)));
  }

  /** How long a read may spin for freshness before it is refused. The default is 1 ms. */
  public synchronized void setPatience(Duration patience) {
    Library.tidecast_reader_set_patience(address(), TimeUnit.MICROSECONDS.convert(patience));
  }

  @Override
  long read(long after, long ranges, int count) {
    return Library.tidecast_reader_read(address(), after, ranges, count);
  }

  @Override
  long list(byte[] prefix, int size, long cursor) {
    return Library.tidecast_reader_list(address(), prefix, size, cursor);
  }

  @Override
  void free(long handle) {
    Library.tidecast_reader_close(handle);
  }
}
