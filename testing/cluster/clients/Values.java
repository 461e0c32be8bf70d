import java.time.Duration;
import java.util.List;
import tidecast.*;

/** usage: Values SERVER. Moves a feed inside contents(). */
public final class Values {
  public static void main(String[] arguments) {
    try (Client client = new Client(List.of(arguments[0]), "desk");
        ValueFeed feed = client.follow(new Mirror.Options(List.of("k")))) {
      feed.contents((key, value) -> {});
      client.write(new Write().put("k1", new byte[1]));
      boolean[] hasMoved = {false};
      feed.contents((key, value) -> hasMoved[0] = hasMoved[0] || move(feed));
    } catch (IllegalStateException moved) {
      System.out.println(moved.getMessage());
    }
  }

  private static boolean move(ValueFeed feed) {
    try {
      return feed.next(Duration.ofSeconds(60)).isPresent();
    } catch (InterruptedException interrupted) {
      throw new AssertionError(interrupted);
    }
  }
}
