package tidecast;

/** A tidecast_client. */
class Session extends NodeSource {
  Session(long result) {
    super(result);
  }

  @Override
  long read(SequenceNumber after, long ranges, int count) {
    return Library.tidecast_client_read2(address(), after.value(), after.book(), ranges, count);
  }

  @Override
  long list(byte[] prefix, int size, ListCursor cursor) {
    return Library.tidecast_client_list2(address(), prefix, size, cursor.place(), cursor.seal());
  }

  @Override
  long find(SequenceNumber after, byte[] pattern, long parts, int count, byte[] from) {
    return Library.tidecast_client_find2(
        address(), after.value(), after.book(), pattern, parts, count, from, from.length);
  }

  @Override
  void free(long handle) {
    Library.tidecast_client_close(handle);
  }
}
