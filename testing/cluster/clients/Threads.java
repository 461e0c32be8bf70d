import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import tidecast.Client;
import tidecast.Outcome;
import tidecast.Range;
import tidecast.Reader;
import tidecast.Source;
import tidecast.Write;

/** usage: Threads SERVER TABLE. Shares each object among threads, and fails at a wrong answer. Run it with -ea. */
public final class Threads {
  private static final int THREADS = 4;
  private static final Executor NEW_THREAD = task -> {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  };

  private Threads() {}

  public static void main(String[] arguments) throws InterruptedException {
    for (int round = 0; round < 5; round++) {
      Client client = new Client(List.of(arguments[0]), "shared");
      closeInUse(client::close, 20, thread -> {
        try (Write write = new Write()) {
          Outcome put = client.write(write.put("k" + thread, value(thread)));
          assert put.isApplied() && !client.write(write.absent("k" + thread)).isApplied();
          checkRead(client, thread, put.sequence());
        }
      });
    }
    try (Client client = new Client(List.of(arguments[0]), "shared")) {
      client.lastRequest();
      long written = client.sequence();
      for (int round = 0; round < 20; round++) {
        Reader reader = new Reader(Path.of(arguments[1]));
        reader.setPatience(Duration.ofSeconds(10));
        closeInUse(reader::close, 200, thread -> checkRead(reader, thread, written));
        Write write = new Write();
        closeInUse(write::close, 5, thread -> {
          write.clear().put("w" + thread, value(thread));
          assert client.write(write).isApplied();
        });
      }
      checkOutcomesStayWithTheirThread(client);
    }
    System.out.println("right");
  }

  private static byte[] value(int thread) {
    return Integer.toString(thread).repeat(1000).getBytes();
  }

  private static void checkRead(Source source, int thread, long after) {
    byte[][] values = source.readAfter(after, Range.whole("k" + thread)).values();
    assert Arrays.equals(values[0], value(thread));
  }

  /** Each thread repeats its step. Once all have made enough, the object is closed under them. */
  private static void closeInUse(Runnable close, int enough, IntConsumer step) throws InterruptedException {
    Semaphore ready = new Semaphore(0);
    List<CompletableFuture<Void>> threads = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      int thread = i;
      threads.add(CompletableFuture.runAsync(() -> {
        try {
          for (int made = 0; made < enough; made++) {
            step.accept(thread);
          }
        } finally {
          ready.release();
        }
        while (true) {
          step.accept(thread);
        }
      }, NEW_THREAD));
    }
    ready.acquire(THREADS);
    close.run();
    threads.forEach(thread -> expectFailure(thread, "it is closed"));
  }

  private static void checkOutcomesStayWithTheirThread(Client client) throws InterruptedException {
    try (Write write = new Write()) {
      client.submit(write.absent("k0"));
      expectFailure(CompletableFuture.runAsync(client::next, NEW_THREAD), "no write pending");
      for (int ended = 0; ended < 100; ended++) {
        CompletableFuture.runAsync(() -> {
          assert client.poll().isEmpty() && client.pending() == 0;
          assert client.write(write.clear()).isApplied();
          client.submit(write);
        }, NEW_THREAD).join();
      }
      assert !client.next().isApplied() && client.pending() == 0;
    }
  }

  private static void expectFailure(CompletableFuture<Void> call, String words) {
    try {
      call.join();
    } catch (CompletionException failure) {
      if (String.valueOf(failure.getCause().getMessage()).contains(words)) {
        return;
      }
      throw failure;
    }
    throw new AssertionError("it did not fail");
  }
}
