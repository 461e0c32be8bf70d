package tidecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A Reader or a Client. Both read a node's table, so unlike a Mirror they can also find that node's groups. */
public abstract class NodeSource extends Source {
  private static final int PART_BYTES = 16;

  NodeSource(long result) {
    super(result);
  }

  abstract long find(long after, byte[] pattern, long parts, int count, byte[] from);

  /** The first page of the keys that match a node's pattern, such as "pos:?:*", with these in place of each ?. */
  public GroupPage find(String pattern, String... parts) {
    return find(pattern, Arrays.stream(parts).map(Library::utf8).toList(), null, 0);
  }

  /** As the next, for a bare number. */
  public GroupPage find(String pattern, List<byte[]> parts, byte[] cursor, long after) {
    return find(pattern, parts, cursor, new SequenceNumber(after, 0));
  }

  /** The page that follows {@code cursor}, or the first if that is null, from state no older than {@code after}. */
  public synchronized GroupPage find(String pattern, List<byte[]> parts, byte[] cursor, SequenceNumber after) {
    int partAt = NUMBER_BYTES + parts.size() * PART_BYTES;
    Room room = room(partAt + parts.stream().mapToLong(part -> part.length).sum());
    ByteBuffer buffer = room.buffer().clear().putLong(after.value()).putLong(after.book());
    for (byte[] part : parts) {
      buffer.putLong(room.address() + partAt).putLong(part.length).put(partAt, part);
      partAt += part.length;
    }
    byte[] from = cursor == null ? new byte[0] : cursor;
    long page = find(room.address(), Library.terminated(pattern), room.address() + NUMBER_BYTES, parts.size(), from);
    return GroupPage.from(flatten(page), cursor);
  }
}
