package tidecast;

import java.util.Arrays;
import java.util.List;

/** A Reader or a Client. Both read a node's table, so unlike a Mirror they can also find that node's groups. */
public abstract class NodeSource extends Source {
  NodeSource(long result) {
    super(result);
  }

  abstract long find(long after, byte[] pattern, long parts, int count, byte[] from, boolean withRecords);

  /** The first page of the keys that match a node's pattern, such as "pos:?:*", with these in place of each ?. */
  public GroupPage find(String pattern, String... parts) {
    return find(pattern, Arrays.stream(parts).map(Library::utf8).toList(), null, 0);
  }

  /** As the next, for a bare number. */
  public GroupPage find(String pattern, List<byte[]> parts, byte[] cursor, long after) {
    return find(pattern, parts, cursor, new SequenceNumber(after, 0));
  }

  /** The page that follows {@code cursor}, or the first if that is null, from state no older than {@code after}. */
  public GroupPage find(String pattern, List<byte[]> parts, byte[] cursor, SequenceNumber after) {
    return page(pattern, parts, cursor, after, false);
  }

  /** This and the next are as find(), but the page's reading has a record for each key. */
  public GroupPage findRecords(String pattern, String... parts) {
    return findRecords(pattern, Arrays.stream(parts).map(Library::utf8).toList(), null, new SequenceNumber(0, 0));
  }

  public GroupPage findRecords(String pattern, List<byte[]> parts, byte[] cursor, SequenceNumber after) {
    return page(pattern, parts, cursor, after, true);
  }

  synchronized GroupPage page(
      String pattern, List<byte[]> parts, byte[] cursor, SequenceNumber after, boolean withRecords) {
    long number = put(after, parts.toArray(byte[][]::new));
    byte[] from = cursor == null ? new byte[0] : cursor;
    long page = find(number, Library.terminated(pattern), number + Structs.NUMBER, parts.size(), from, withRecords);
    return GroupPage.from(flatten(page), cursor);
  }
}
