import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import tidecast.*;

/** usage: Slips SERVER. Prints what a null path and an endless timeout throw. */
public class Slips {
  public static void main(String[] words) {
    Duration ever = ChronoUnit.FOREVER.getDuration();
    try (Client client = new Client(new Client.Options(List.of(words[0]), "java", null, null, null, ever, ever));
         Write write = new Write()) {
      client.waitRemote(client.write(write.remove("k")).sequence(), ever);
    } catch (TidecastException error) {
      System.out.println(error.getMessage());
    }
    try {
      new Reader(null).close();
    } catch (TidecastException error) {
      System.out.println(error.getMessage());
    }
  }
}
