import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import tidecast.Change;
import tidecast.Client;
import tidecast.Feed;
import tidecast.FeedBrokenException;
import tidecast.Mirror;
import tidecast.Range;
import tidecast.Reader;
import tidecast.Update;
import tidecast.ValueFeed;
import tidecast.Write;

/** usage: Feeds SERVER TABLE FILE. The key k:1 holds "abc". */
public final class Feeds {
  private static final Duration LONG = Duration.ofSeconds(30);

  @SuppressWarnings("try")  // It closes a feed early on purpose.
  public static void main(String[] arguments) throws InterruptedException {
    Mirror.Options options = new Mirror.Options(List.of("k:"), Path.of(arguments[2]));
    byte[] old = "abc".getBytes(UTF_8);
    try (Client client = new Client(List.of(arguments[0]), "java");
         Reader reader = new Reader(Path.of(arguments[1]));
         Feed<Change> changes = client.changes(options.prefixes(), null);
         ValueFeed values = client.follow(options);
         Write write = new Write()) {
      values.contents((key, value) -> System.out.println(text(key) + " " + text(value)));
      reader.setPatience(LONG);
      assert changes.next(Duration.ofMillis(1)).isEmpty() && reader.await("k:1", old, Duration.ofMillis(1)).isEmpty();

      long number = client.write(write.patch("k:1", 1, "B".getBytes(UTF_8)).put("k:2", "new".getBytes(UTF_8))).sequence();
      System.out.println(text(reader.await("k:1", old, LONG).orElseThrow().values()[0]));
      for (Change change : changes.next().changes()) {
        System.out.printf("%d %d %s %s%n", change.kind().ordinal(), change.offset(), text(change.key()), text(change.bytes()));
      }
      for (Update update : values.next().changes()) {
        System.out.println(text(update.before()) + " " + text(update.after()));
      }
      values.mirror().save();

      try {
        client.mirror(new Mirror.Options(List.of(), options.file()));
      } catch (FeedBrokenException broken) {
        System.out.println(broken.reason());
      }
      try (Mirror mirror = client.mirror(options.withStaleness(LONG))) {
        System.out.println(text(mirror.readAfter(number, Range.of("k:1", 1, 9)).values()[0]) + " "
            + mirror.list("", null).values().length);
      }

      assert endOf(changes::next, Thread::interrupt) instanceof InterruptedException;
      assert endOf(changes::next, thread -> changes.close()) instanceof IllegalStateException;
      assert endOf(() -> reader.await("none", null, LONG), Thread::interrupt) instanceof InterruptedException;

      write.clear();
      client.write(write.put("k:2", new byte[200_000]));
      try (ValueFeed resumed = client.follow(options.withCursor(values.cursor()))) {
        Update large = resumed.next().changes().get(0);
        assert text(large.before()).equals("new") && large.after().length == 200_000;
      }
    }
  }

  /** What a call throws when that is done to it while it waits. */
  private static <T> Throwable endOf(Callable<T> call, Consumer<Thread> disturb) throws InterruptedException {
    FutureTask<T> task = new FutureTask<>(call);
    Thread thread = new Thread(task);
    thread.start();
    Thread.sleep(100);
    disturb.accept(thread);
    try {
      task.get();
      return null;
    } catch (ExecutionException failure) {
      return failure.getCause();
    }
  }

  private static String text(byte[] bytes) {
    return bytes == null ? "null" : new String(bytes, UTF_8);
  }
}
