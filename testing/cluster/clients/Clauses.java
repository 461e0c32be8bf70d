import java.time.Duration;
import java.util.List;
import tidecast.*;

/** usage: Clauses SERVER. Prints what clauses.c does. */
public final class Clauses {
  private static final String KEY = "account:7";

  private Clauses() {}

  private static String text(FieldValue value) {
    return " " + value.name() + "=" + switch (value.type()) {
      case INTEGER -> value.integer();
      case TEXT -> value.text();
      default -> "";
    };
  }

  private static void show(Outcome outcome) {
    Explanation why = outcome.explanation();
    System.out.println(outcome.skippedIfs() + " " + outcome.clause() + " " + outcome.reason()
        + (why == null ? "" : " " + why.key() + text(why.found()) + " " + why.boundKey() + text(why.bound())));
  }

  public static void main(String[] arguments) {
    Client client = new Client(new Client.Options(List.of(arguments[0]), "java", null, null, null, null, null));
    show(client.write(new Write().onlyIf(1).exists(KEY).addKey(KEY, "used", KEY, "limit", 3, KEY, "used")
        .onlyIf(1).exists("none").remove(KEY)));
    show(client.write(new Write().addKey(KEY, "used", KEY, "limit", 2).atMostKey(KEY, "used", KEY, "limit")));
    show(client.write(new Write().equalTo(KEY, FieldValue.of("state", "shut"))));
    show(client.write(new Write().recent(KEY, "used", Duration.ofNanos(-1000))));
  }
}
