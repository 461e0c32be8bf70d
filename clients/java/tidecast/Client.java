package tidecast;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Writes that are applied exactly once, and reads that never go back in time.
 *
 * <p>Threads may share it, and their calls take turns. While one thread has writes pending, another that writes or
 * asks for an outcome gets a TidecastException.
 */
public final class Client extends Source {
  /** Null means the default: no name, no login, plain TCP, and a timeout of 10 s. */
  public record Options(
      List<String> servers, String name, String user, String password, Path tlsCa, Duration timeout) {}

  private Thread submitter = Thread.currentThread(); // Of the pending writes, if there are any.

  public Client(List<String> servers, String name) {
    this(new Options(servers, name, null, null, null, null));
  }

  public Client(Options options) {
    super(
        Library.tidecast_client_open(
            Library.terminated(String.join(",", options.servers())),
            Library.terminated(options.name()),
            Library.terminated(options.user()),
            Library.terminated(options.password()),
            Library.terminated(options.tlsCa()),
            options.timeout() == null ? 0 : options.timeout().toMillis(),
            0));
  }

  /** Submits, and waits for the outcome. No other write may be pending. */
  public synchronized Outcome write(Write write) {
    becomeSubmitter();
    synchronized (write) {
      return Outcome.at(Library.tidecast_client_write(address(), write.address()));
    }
  }

  /** Queues a copy of the write. */
  public synchronized void submit(Write write) {
    becomeSubmitter();
    synchronized (write) {
      Library.number(Library.tidecast_client_submit(address(), write.address()));
    }
  }

  public synchronized void flush() {
    Library.number(Library.tidecast_client_flush(address()));
  }

  /** The outcome of the oldest pending write. */
  public synchronized Outcome next() {
    requireOwnOutcomes();
    return Outcome.at(Library.tidecast_client_next(address()));
  }

  /** The same, if it has arrived. */
  public synchronized Optional<Outcome> poll() {
    requireOwnOutcomes();
    return Optional.ofNullable(Outcome.at(Library.tidecast_client_poll(address())));
  }

  public synchronized long pending() {
    return Library.tidecast_client_pending(address());
  }

  /** The number of the last write under this name, by this client or an earlier one. */
  public synchronized long lastRequest() {
    return Library.number(Library.tidecast_client_last_request(address()));
  }

  /** What became of that write. */
  public synchronized Optional<Outcome> lastOutcome() {
    return Optional.ofNullable(Outcome.at(Library.tidecast_client_last_outcome(address())));
  }

  /** Drops the cluster's record of this name. */
  public synchronized void forget() {
    Library.number(Library.tidecast_client_forget(address()));
  }

  /** The highest sequence number seen. Pass it to a Reader's readAfter. */
  public synchronized long sequence() {
    return Library.tidecast_client_sequence(address());
  }

  private void becomeSubmitter() {
    requireNoneOfOthers();
    submitter = Thread.currentThread();
  }

  /** Any thread may take the outcomes of one that has ended. */
  private void requireOwnOutcomes() {
    if (submitter != Thread.currentThread() && submitter.isAlive()) {
      requireNoneOfOthers();
    }
  }

  private void requireNoneOfOthers() {
    if (submitter != Thread.currentThread() && pending() > 0) {
      throw new TidecastException("another thread has writes pending on this client", false);
    }
  }

  @Override
  long read(long after, long ranges, int count) {
    return Library.tidecast_client_read(address(), after, ranges, count);
  }

  @Override
  long list(byte[] prefix, int size, long cursor) {
    return Library.tidecast_client_list(address(), prefix, size, cursor);
  }

  @Override
  void free(long handle) {
    Library.tidecast_client_close(handle);
  }
}
