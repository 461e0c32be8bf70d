import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import tidecast.Client;
import tidecast.Field;
import tidecast.FieldValue;
import tidecast.Outcome;
import tidecast.Reading;
import tidecast.Write;

/** usage: Counters SERVER THREADS DEPTH. The same as threads.cpp in its plain mode. Run it with -ea. */
public final class Counters {
  private static volatile boolean over;

  private Counters() {}

  public static void main(String[] arguments) throws InterruptedException, IOException {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    });
    Client.Options options =
        new Client.Options(List.of(arguments[0]), "gateway", null, null, null, Duration.ofSeconds(60));
    try (Client client = new Client(options)) {
      client.declare("count:?", "INT");
      AtomicLong writes = new AtomicLong();
      List<Thread> threads = new ArrayList<>();
      for (int i = 0; i < Integer.parseInt(arguments[1]); i++) {
        int thread = i;
        threads.add(new Thread(() -> writes.addAndGet(count(client, thread, Integer.parseInt(arguments[2])))));
      }
      long start = System.nanoTime();
      threads.forEach(Thread::start);
      System.in.read();
      over = true;
      for (Thread thread : threads) {
        thread.join();
      }
      System.out.printf("%d writes, %.0f a second%n", writes.get(), writes.get() * 1e9 / (System.nanoTime() - start));
    }
  }

  private static long count(Client client, int thread, int depth) {
    String key = "count:" + thread;
    long submitted = 0;
    long taken = 0;
    try (Write write = new Write(); Write failing = new Write()) {
      for (int clause = 0; clause < thread % 8; clause++) {
        failing.add(key, 0, 1);
      }
      failing.absent(key);
      long sequence = client.write(write.putInt(key, 0)).sequence();
      for (boolean more = true; more || taken < submitted; taken++) {
        for (; more && submitted < taken + depth; submitted++) {
          write.clear().equalTo(key, FieldValue.of("value", submitted - submitted / 8)).add(key, 0, 1);
          if (depth > 1) {
            client.submit(submitted % 8 == 7 ? failing : write);
          }
        }
        Outcome outcome = depth > 1 ? client.next() : client.write(taken % 8 == 7 ? failing : write);
        if (taken % 8 == 7) {
          assert outcome.status() == Outcome.Status.GUARD_FAILED && outcome.clause() == thread % 8 : outcome;
        } else {
          assert outcome.isApplied() && outcome.sequence() > sequence : outcome;
          sequence = outcome.sequence();
        }
        more = !over;
      }
    }
    Reading reading = client.readFields(new Field(key));
    while (!reading.isServed()) {
      reading = client.readFields(new Field(key));
    }
    assert reading.field(0).integer() == taken - taken / 8;
    return taken;
  }
}
