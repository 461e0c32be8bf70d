import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Scanner;
import tidecast.*;

/** With no argument, prints each line of hex as an int64, or "text". With a server, moves a feed inside contents(). */
public final class Values {
  public static void main(String[] arguments) {
    if (arguments.length == 0) {
      new Scanner(System.in).forEachRemaining(Values::decode);
      return;
    }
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

  private static void decode(String hex) {
    byte[][] values = {HexFormat.of().parseHex(hex)};
    try {
      System.out.println(new Reading(Reading.Refusal.NONE, "", 0, null, values, 0).int64(0, 0));
    } catch (TidecastException text) {
      System.out.println("text");
    }
  }
}
