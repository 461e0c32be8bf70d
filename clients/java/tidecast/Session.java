package tidecast;

/** A tidecast_client. */
class Session extends NodeSource {
  Session(long result) {
    super(result);
  }

  @Override
  long read(long after, long ranges, int count) {
    return Library.tidecast_client_read(address(), after, ranges, count);
  }

  @Override
  long readFields(long after, long fields, int count) {
    return Library.tidecast_client_read_fields(address(), after, fields, count);
  }

  @Override
  long readRecords(long after, long keys, int count) {
    return Library.tidecast_client_read_records(address(), after, keys, count);
  }

  @Override
  long readBatch(boolean hasFields, long queries, int count, long to, int room) {
    return hasFields
        ? Library.tidecast_client_read_fields_batch(address(), queries, count, to, room)
        : Library.tidecast_client_read_batch(address(), queries, count, to, room);
  }

  @Override
  long list(byte[] prefix, int size, long[] cursor) {
    return Library.tidecast_client_list(address(), prefix, size, cursor);
  }

  @Override
  long find(long after, byte[] pattern, long parts, int count, byte[] from, boolean withRecords) {
    return withRecords
        ? Library.tidecast_client_find_records(address(), after, pattern, parts, count, from, from.length)
        : Library.tidecast_client_find(address(), after, pattern, parts, count, from, from.length);
  }

  @Override
  void free(long handle) {
    Library.tidecast_client_close(handle);
  }
}
