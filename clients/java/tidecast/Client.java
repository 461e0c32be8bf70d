package tidecast;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Writes that are applied exactly once, and reads that never go back in time. One for each thread. */
public final class Client extends Source {
  /** Null means the default: no name, no login, plain TCP, and a timeout of 10 s. */
  public record Options(
      List<String> servers, String name, String user, String password, Path tlsCa, Duration timeout) {}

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
  public Outcome write(Write write) {
    return Outcome.at(Library.tidecast_client_write(address(), write.address()));
  }

  /** Queues a copy of the write. */
  public void submit(Write write) {
    Library.number(Library.tidecast_client_submit(address(), write.address()));
  }

  public void flush() {
    Library.number(Library.tidecast_client_flush(address()));
  }

  /** The outcome of the oldest pending write. */
  public Outcome next() {
    return Outcome.at(Library.tidecast_client_next(address()));
  }

  /** The same, if it has arrived. */
  public Optional<Outcome> poll() {
    return Optional.ofNullable(Outcome.at(Library.tidecast_client_poll(address())));
  }

  public long pending() {
    return Library.tidecast_client_pending(address());
  }

  /** The number of the last write under this name, by this client or an earlier one. */
  public long lastRequest() {
    return Library.number(Library.tidecast_client_last_request(address()));
  }

  /** What became of that write. */
  public Optional<Outcome> lastOutcome() {
    return Optional.ofNullable(Outcome.at(Library.tidecast_client_last_outcome(address())));
  }

  /** Drops the cluster's record of this name. */
  public void forget() {
    Library.number(Library.tidecast_client_forget(address()));
  }

  /** The highest sequence number seen. Pass it to a Reader's readAfter. */
  public long sequence() {
    return Library.tidecast_client_sequence(address());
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
