package tidecast;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.ToLongBiFunction;

/**
 * Writes that are never applied twice, and reads that never go back in time without a `discarded` refusal first.
 *
 * <p>Threads may share it. Their writes go through one pipeline, but "pending" means those of the calling thread,
 * which alone gets their outcomes.
 */
public final class Client extends Session {
  /**
   * Null means the default: no name, no login, plain TCP, a timeout of 10 s, 50 ms for each node that a read tries,
   * 10 ms in all for a Reader's read that falls back, and no limit to a reading's age.
   */
  public record Options(
      List<String> servers, String name, String user, String password, Path tlsCa, Duration timeout,
      Duration readTimeout, Duration fallbackTimeout, Duration maxAge) {
    public Options(List<String> servers) {
      this(servers, null, null, null, null, null);
    }

    public Options(List<String> servers, String name, String user, String password, Path tlsCa, Duration timeout) {
      this(servers, name, user, password, tlsCa, timeout, null);
    }

    public Options(
        List<String> servers, String name, String user, String password, Path tlsCa, Duration timeout,
        Duration readTimeout) {
      this(servers, name, user, password, tlsCa, timeout, readTimeout, null, null);
    }

    public Options withFallbackTimeout(Duration fallbackTimeout) {
      return new Options(servers, name, user, password, tlsCa, timeout, readTimeout, fallbackTimeout, maxAge);
    }

    public Options withMaxAge(Duration maxAge) {
      return new Options(servers, name, user, password, tlsCa, timeout, readTimeout, fallbackTimeout, maxAge);
    }

    /** A tidecast_client_options. The caller closes it. */
    Memory toC() {
      return Library.options(
          Library.terminated(String.join(",", servers)),
          Library.terminated(name),
          Library.terminated(user),
          Library.terminated(password),
          Library.terminated(tlsCa),
          millis(timeout),
          null,
          millis(readTimeout),
          millis(fallbackTimeout),
          Library.maxAge(maxAge));
    }
  }

  // The C library would tell threads apart by itself, but not the virtual threads that take turns on one.
  private final Map<Thread, Session> sessions = new ConcurrentHashMap<>();
  private int sweepAbove;

  public Client(List<String> servers, String name) {
    this(new Options(servers, name, null, null, null, null));
  }

  public Client(Options options) {
    super(open(options));
  }

  /** Submits, and waits for the outcome. No other write may be pending. */
  public Outcome write(Write write) {
    return call(session -> {
      synchronized (write) {
        return Outcome.at(Library.tidecast_client_write(session, write.address()));
      }
    });
  }

  /** Queues a copy of the write. */
  public void submit(Write write) {
    call(session -> {
      synchronized (write) {
        return Library.number(Library.tidecast_client_submit(session, write.address()));
      }
    });
  }

  public void flush() {
    call(session -> Library.number(Library.tidecast_client_flush(session)));
  }

  /** The outcome of the oldest pending write. */
  public Outcome next() {
    return call(session -> Outcome.at(Library.tidecast_client_next(session)));
  }

  /** The same, if it has arrived. */
  public Optional<Outcome> poll() {
    return Optional.ofNullable(call(session -> Outcome.at(Library.tidecast_client_poll(session))));
  }

  public long pending() {
    return call(Library::tidecast_client_pending);
  }

  /** The number of the last write under this name, by this client or an earlier one. */
  public long lastRequest() {
    return call(session -> Library.number(Library.tidecast_client_last_request(session)));
  }

  /** What became of that write. */
  public Optional<Outcome> lastOutcome() {
    return Optional.ofNullable(call(session -> Outcome.at(Library.tidecast_client_last_outcome(session))));
  }

  /** Drops the cluster's record of this name. */
  public void forget() {
    call(session -> Library.number(Library.tidecast_client_forget(session)));
  }

  /** As the next, for a bare number. */
  public boolean waitRemote(long sequence, Duration timeout) {
    return waitRemote(new SequenceNumber(sequence, 0), timeout);
  }

  /** Waits until the second site has synced that write. False at the timeout. */
  public boolean waitRemote(SequenceNumber sequence, Duration timeout) {
    long most = TimeUnit.MILLISECONDS.convert(timeout);
    return call(session -> Library.number(Library.tidecast_client_wait_remote(session, sequence.toC(), most))) != 0;
  }

  /** The highest sequence number seen, by any thread. */
  public long sequence() {
    return number().value();
  }

  /** The same with its book. Pass it to a Reader's readAfter. */
  public SequenceNumber number() {
    return numberFrom(Library::tidecast_client_sequence);
  }

  @Override
  public Reading readAfter(SequenceNumber sequence, Range... ranges) {
    return session().readAfter(sequence, ranges);
  }

  @Override
  public Reading list(String prefix, ListCursor cursor) {
    return session().list(prefix, cursor);
  }

  @Override
  public Reading readFieldsAfter(SequenceNumber sequence, Field... fields) {
    return session().readFieldsAfter(sequence, fields);
  }

  @Override
  public Reading readRecordsAfter(SequenceNumber sequence, String... keys) {
    return session().readRecordsAfter(sequence, keys);
  }

  @Override
  public void readBatch(Batch batch) {
    session().readBatch(batch);
  }

  @Override
  GroupPage page(String pattern, List<byte[]> parts, byte[] cursor, SequenceNumber after, boolean withRecords) {
    return session().page(pattern, parts, cursor, after, withRecords);
  }

  /**
   * Gives keys named fields, as in declare("account:?", "limit INT state TEXT 8"), or adds some. It is safe to repeat,
   * and returns a number at which it holds. Throws if such keys exist already.
   */
  public SequenceNumber declare(String pattern, String fields) {
    return numberFrom((session, at) ->
        Library.tidecast_client_declare(session, Library.terminated(pattern), Library.terminated(fields), at));
  }

  /** The same over keys that exist, if {@code tidecast layout check} would find nothing wrong with them. */
  public SequenceNumber adopt(String pattern, String fields) {
    return numberFrom((session, at) ->
        Library.tidecast_client_adopt(session, Library.terminated(pattern), Library.terminated(fields), at));
  }

  /** Only while no key matches. It needs the client's name, and takes that as a write does. */
  public SequenceNumber dropLayout(String pattern) {
    return numberFrom((session, at) -> Library.tidecast_client_drop_layout(session, Library.terminated(pattern), at));
  }

  /** The active layouts, each as its pattern and fields. */
  public List<String> layouts() {
    return call(session -> Library.text(Library.tidecast_client_layouts(session))).lines().toList();
  }

  /** The acknowledged writes to those prefixes, or with none to every key. A null cursor means from now. */
  public Feed<Change> changes(List<String> prefixes, String cursor) {
    return changes(new Mirror.Options(prefixes).withCursor(cursor));
  }

  /** The same, with the options' prefixes, cursor and records. */
  public Feed<Change> changes(Mirror.Options options) {
    return new Feed<>(open(options, Library::tidecast_client_changes), Change::from);
  }

  /** The same writes, as each key's whole value before and after. It waits for a snapshot or the file to load. */
  public ValueFeed follow(Mirror.Options options) {
    return new ValueFeed(open(options, Library::tidecast_client_follow));
  }

  /** A mirror for checks, which threads of its own keep current and save. */
  public Mirror mirror(Mirror.Options options) {
    if (options.cursor() != null) {
      throw new IllegalArgumentException("only follow() takes a cursor");
    }
    return new Mirror(open(options, Library::tidecast_client_mirror));
  }

  /** Waits for the calls that are running. Later ones throw IllegalStateException. */
  @Override
  public synchronized void close() {
    super.close();
    List<Session> open = List.copyOf(sessions.values());
    sessions.clear();
    open.forEach(Session::close);
  }

  private static long open(Options options) {
    try (Memory struct = options.toC()) {
      return Library.address(Library.tidecast_client_open(struct));
    }
  }

  private long open(Mirror.Options options, ToLongBiFunction<Long, Pointer> open) {
    try (Memory prefixes = Library.utf8Array(options.prefixes());
        Memory struct = Library.options(
            Pointer.nativeValue(prefixes),
            (long) options.prefixes().size(),
            Library.terminated(options.cursor()),
            Library.terminated(options.file()),
            bound(options.staleness()),
            options.records() ? 1L : 0L)) {
      return call(session -> Library.address(open.applyAsLong(session, struct)));
    }
  }

  private SequenceNumber numberFrom(ToLongBiFunction<Long, long[]> fill) {
    long[] number = new long[2];
    call(session -> Library.number(fill.applyAsLong(session, number)));
    return new SequenceNumber(number[0], number[1]);
  }

  private <T> T call(LongFunction<T> call) {
    Session session = session();
    synchronized (session) {
      return call.apply(session.address());
    }
  }

  private Session session() {
    Session session = sessions.get(Thread.currentThread());
    return session == null ? openSession() : session;
  }

  private synchronized Session openSession() {
    if (sessions.size() > sweepAbove) {
      sessions.keySet().stream().filter(thread -> !thread.isAlive()).forEach(ended -> sessions.remove(ended).close());
      sweepAbove = 2 * sessions.size();
    }
    Session session = new Session(Library.tidecast_client_session(address()));
    sessions.put(Thread.currentThread(), session);
    return session;
  }

  private static long bound(Duration staleness) {
    if (staleness != null && TimeUnit.MILLISECONDS.convert(staleness) < 1) {
      throw new IllegalArgumentException("a mirror's staleness bound must be at least 1 ms");
    }
    return millis(staleness);
  }

  private static long millis(Duration time) {
    // The library takes 0 for its default.
    return time == null || time.isZero() ? 0 : Math.max(1, TimeUnit.MILLISECONDS.convert(time));
  }
}
