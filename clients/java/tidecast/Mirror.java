package tidecast;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A copy of some prefixes in this process, which holds only acknowledged writes. Threads that share one take turns.
 *
 * <p>Beyond its staleness bound a read is refused as STALE, and for a key outside its prefixes as INVALID.
 */
public final class Mirror extends Source {
  /**
   * No prefix means every key. Null means the default: no file, no cursor, and a bound of 100 ms. With {@code records},
   * a feed's changes and updates have their fields.
   */
  public record Options(List<String> prefixes, Path file, String cursor, Duration staleness, boolean records) {
    public Options(List<String> prefixes, Path file, String cursor, Duration staleness) {
      this(prefixes, file, cursor, staleness, false);
    }

    public Options(List<String> prefixes) {
      this(prefixes, null);
    }

    public Options(List<String> prefixes, Path file) {
      this(prefixes, file, null, null);
    }

    public Options withCursor(String cursor) {
      return new Options(prefixes, file, cursor, staleness, records);
    }

    public Options withRecords() {
      return new Options(prefixes, file, cursor, staleness, true);
    }

    public Options withStaleness(Duration staleness) {
      return new Options(prefixes, file, cursor, staleness, records);
    }
  }

  Mirror(long result) {
    super(result);
  }

  /** Replaces the file with the present state, atomically and durably. Reads go on meanwhile. */
  public void save() {
    long session;
    synchronized (this) {
      session = Library.address(Library.tidecast_mirror_session(address()));
    }
    try {
      Library.number(Library.tidecast_mirror_save(session));
    } finally {
      free(session);
    }
  }

  /** What keeps its own threads from following or saving. Empty if nothing does. */
  public synchronized String trouble() {
    return Library.text(Library.tidecast_mirror_trouble(address()));
  }

  @Override
  long read(long after, long ranges, int count) {
    return Library.tidecast_mirror_read(address(), after, ranges, count);
  }

  @Override
  long readBatch(boolean hasFields, long queries, int count, long to, int room) {
    return hasFields
        ? Library.tidecast_mirror_read_fields_batch(address(), queries, count, to, room)
        : Library.tidecast_mirror_read_batch(address(), queries, count, to, room);
  }

  @Override
  long readFields(long after, long fields, int count) {
    return Library.tidecast_mirror_read_fields(address(), after, fields, count);
  }

  @Override
  long readRecords(long after, long keys, int count) {
    return Library.tidecast_mirror_read_records(address(), after, keys, count);
  }

  @Override
  long list(byte[] prefix, int size, long[] cursor) {
    return Library.tidecast_mirror_list(address(), prefix, size, cursor);
  }

  @Override
  void free(long handle) {
    Library.tidecast_mirror_close(handle);
  }
}
