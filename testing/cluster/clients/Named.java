import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tidecast.*;

/** usage: Named SERVER TABLE. Prints what fields.c does. */
public final class Named {
  private static final String KEY = "a:7:x";

  private Named() {}

  private static void show(Stream<Fields> records) {
    records.forEach(record -> {
      System.out.print("[");
      record.all().stream().filter(field -> !field.isMissing()).forEach(field -> System.out.print(
          " " + field.name() + "=" + switch (field.type()) {
            case INTEGER -> field.integer();
            case TEXT -> field.text();
            default -> new String(field.bytes(), UTF_8);
          }));
      System.out.print(" ]");
    });
    System.out.println();
  }

  private static void show(Reading reading) {
    System.out.print(reading.reason());
    show(Stream.of(reading.records()));
  }

  private static boolean fails(Runnable call) {
    try {
      call.run();
      return false;
    } catch (TidecastException failure) {
      return true;
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    Duration patience = Duration.ofSeconds(30);
    Client client = new Client(new Client.Options(List.of(arguments[0]), "java", null, null, null, null, patience));
    Reader reader = new Reader(Path.of(arguments[1]));
    reader.setPatience(patience);
    client.declare("a:?:*", "limit INT used INT state TEXT 8 tag BYTES 2");
    assert fails(() -> client.declare("cap", "INT")) && client.adopt("cap", "INT").value() > 0;
    client.declare("spare", "INT");
    client.dropLayout("spare");
    client.layouts().forEach(System.out::println);

    Mirror.Options options = new Mirror.Options(List.of("a:")).withRecords();
    Feed<Change> changes = client.changes(options);
    ValueFeed values = client.follow(options);
    Mirror mirror = client.mirror(new Mirror.Options(List.of()).withStaleness(patience));
    FieldValue[] all = {FieldValue.of("limit", 100), FieldValue.of("used", 0), FieldValue.of("state", "open"),
        FieldValue.of("tag", "ab".getBytes(UTF_8))};
    client.write(new Write().putFields(KEY, all));
    Write write = new Write().putDefaultFields(KEY, all).add(KEY, "used", 60).atMostKey(KEY, "used", KEY, "limit")
        .atLeastKey(KEY, "used", "cap", "value").atMost(KEY, "used", 60).atLeast(KEY, "used", 60)
        .equalTo(KEY, all[0]).equalTo(KEY, all[2]).patchFields(KEY, FieldValue.of("state", "halted"));
    SequenceNumber at = client.write(write).number();
    Outcome again = client.write(write);
    System.out.println(again.clause() + " " + again.reason());

    Field[] fields = {new Field(KEY, "used"), new Field(KEY, "state"), new Field("cap"), new Field("a:8:x", "used")};
    Stream.of(client, reader, mirror).forEach(source -> show(source.readFieldsAfter(at, fields)));
    Stream.of(client, reader, mirror).forEach(source -> show(source.readRecordsAfter(at, KEY, "a:8:x", "plain")));
    Stream.of(client, reader).forEach(source -> show(source.findRecords("a:?:*", "7").reading()));
    show(reader.readFields(new Field(KEY, "none")));
    assert fails(() -> reader.readFields(fields).field(3).integer());
    assert fails(() -> reader.readFields(fields).field(1).integer());
    assert reader.readRecords(KEY).records()[0].get("used").integer() == 60;
    for (int count = 0; count < 2; count++) {
      show(changes.next().changes().stream().map(Change::fields));
      show(values.next().changes().stream().flatMap(each -> Stream.of(each.fieldsBefore(), each.fieldsAfter())));
    }
    values.records((key, record) -> show(Stream.of(record)));
    mirror.close();
  }
}
