package tidecast;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The calls of tidecast.h. Handles and results are addresses. */
final class Library {
  static {
    Native.register("libtidecast_c.so.1");
  }

  private Library() {}

  static native Pointer tidecast_error();
  static native int tidecast_error_is_unavailable();
  static native int tidecast_error_is_discarded();
  static native Pointer tidecast_error_broken();
  static native long tidecast_reading_copy(long reading, long to, long room);

  static native long tidecast_reader_open(byte[] table);
  static native long tidecast_reader_open_with(byte[] table, Pointer options);
  static native long tidecast_reader_trouble(long reader);
  static native void tidecast_reader_close(long reader);
  static native void tidecast_reader_set_patience(long reader, long microseconds);
  static native void tidecast_reader_set_max_age(long reader, long microseconds);
  static native long tidecast_reader_read(long reader, long after, long ranges, long count);
  static native long tidecast_reader_read_fields(long reader, long after, long fields, long count);
  static native long tidecast_reader_read_records(long reader, long after, long keys, long count);
  static native long tidecast_reader_read_batch(long reader, long queries, long count, long to, long room);
  static native long tidecast_reader_read_fields_batch(long reader, long queries, long count, long to, long room);
  static native long tidecast_reader_find(
      long reader, long after, byte[] pattern, long parts, long count, byte[] from, long fromSize);
  static native long tidecast_reader_find_records(
      long reader, long after, byte[] pattern, long parts, long count, byte[] from, long fromSize);
  static native long tidecast_reader_list(long reader, byte[] prefix, long size, long[] cursor);
  static native int tidecast_reader_wait(
      long reader, Pointer keys, Pointer values, long count, long timeoutUs, long[] reading);

  static native long tidecast_write_new();
  static native void tidecast_write_free(long write);
  static native void tidecast_write_clear(long write);
  static native int tidecast_write_clause(
      long write, int verb, byte[] key, long keySize, int offset, long number, byte[] bytes, long size);
  static native int tidecast_write_fields(long write, int verb, byte[] key, long keySize, long values, long count);
  static native int tidecast_write_bound(long write, int verb, long field, long bound);
  static native int tidecast_write_add_key(long write, long field, long source, long times, long over);
  static native int tidecast_write_only_if(long write, int count);
  static native int tidecast_write_unchanged(long write, byte[] key, long keySize, long[] sequence);

  static native long tidecast_client_open(Pointer options);
  static native long tidecast_client_session(long client);
  static native void tidecast_client_close(long client);
  static native long tidecast_client_write(long client, long write);
  static native int tidecast_client_submit(long client, long write);
  static native int tidecast_client_flush(long client);
  static native long tidecast_client_next(long client);
  static native long tidecast_client_poll(long client);
  static native long tidecast_client_pending(long client);
  static native long tidecast_client_last_request(long client);
  static native long tidecast_client_last_outcome(long client);
  static native int tidecast_client_forget(long client);
  static native int tidecast_client_wait_remote(long client, long[] sequence, long milliseconds);
  static native long tidecast_client_read(long client, long after, long ranges, long count);
  static native long tidecast_client_read_fields(long client, long after, long fields, long count);
  static native long tidecast_client_read_records(long client, long after, long keys, long count);
  static native long tidecast_client_read_batch(long client, long queries, long count, long to, long room);
  static native long tidecast_client_read_fields_batch(long client, long queries, long count, long to, long room);
  static native long tidecast_client_find(
      long client, long after, byte[] pattern, long parts, long count, byte[] from, long fromSize);
  static native long tidecast_client_find_records(
      long client, long after, byte[] pattern, long parts, long count, byte[] from, long fromSize);
  static native long tidecast_client_list(long client, byte[] prefix, long size, long[] cursor);
  static native int tidecast_client_sequence(long client, long[] sequence);
  static native int tidecast_client_declare(long client, byte[] pattern, byte[] fields, long[] at);
  static native int tidecast_client_adopt(long client, byte[] pattern, byte[] fields, long[] at);
  static native int tidecast_client_drop_layout(long client, byte[] pattern, long[] at);
  static native long tidecast_client_layouts(long client);

  static native long tidecast_client_changes(long client, Pointer options);
  static native long tidecast_client_follow(long client, Pointer options);
  static native long tidecast_client_mirror(long client, Pointer options);
  static native void tidecast_feed_close(long feed);
  static native long tidecast_feed_copy(long feed, long taken, long timeoutUs, long to, long room);
  static native long tidecast_feed_cursor(long feed);
  static native long tidecast_feed_contents(long feed, long[] cursor);
  static native long tidecast_feed_mirror(long feed);
  static native long tidecast_mirror_session(long mirror);
  static native void tidecast_mirror_close(long mirror);
  static native long tidecast_mirror_read(long mirror, long after, long ranges, long count);
  static native long tidecast_mirror_read_fields(long mirror, long after, long fields, long count);
  static native long tidecast_mirror_read_records(long mirror, long after, long keys, long count);
  static native long tidecast_mirror_read_batch(long mirror, long queries, long count, long to, long room);
  static native long tidecast_mirror_read_fields_batch(long mirror, long queries, long count, long to, long room);
  static native long tidecast_mirror_list(long mirror, byte[] prefix, long size, long[] cursor);
  static native int tidecast_mirror_save(long mirror);
  static native long tidecast_mirror_trouble(long mirror);

  /** In microseconds. Only null and zero give 0, which sets no limit. */
  static long maxAge(Duration age) {
    if (age != null && age.isNegative()) {
      throw new IllegalArgumentException("a maximum age cannot be negative");
    }
    return age == null || age.isZero() ? 0 : Math.max(1, TimeUnit.MICROSECONDS.convert(age));
  }

  /** For calls that fail with NULL. */
  static long address(long result) {
    return result == 0 ? fail() : result;
  }

  /** For calls that fail with -1. */
  static long number(long result) {
    return result < 0 ? fail() : result;
  }

  private static long fail() {
    String message = tidecast_error().getString(0, "UTF-8");
    Pointer reason = tidecast_error_broken();
    if (reason != null) {
      throw new FeedBrokenException(message, reason.getString(0));
    }
    if (tidecast_error_is_discarded() != 0) {
      throw new DiscardedException(message);
    }
    throw new TidecastException(message, tidecast_error_is_unavailable() != 0);
  }

  /** getBytes() alone would turn half a surrogate pair into '?', and so make different keys one. */
  static byte[] utf8(String text) {
    for (int at = 0, point; at < text.length(); at += Character.charCount(point)) {
      point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw new TidecastException("the text has half a surrogate pair at index " + at, false);
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static byte[] terminated(Object text) {
    if (text != null && text.toString().indexOf('\0') >= 0) {
      throw new TidecastException("a name, address or login cannot hold a zero character", false);
    }
    return text == null ? null : utf8(text + "\0");
  }

  /** An array of tidecast_bytes, followed by what they point to. The caller closes it. */
  static Memory array(List<byte[]> items) {
    long at = 16L * items.size();
    Memory memory = new Memory(1 + at + items.stream().mapToLong(item -> item == null ? 0 : item.length).sum());
    memory.clear();
    for (int index = 0; index < items.size(); index++) {
      byte[] item = items.get(index);
      if (item != null) {
        memory.write(16L * index, new long[] {Pointer.nativeValue(memory) + at, item.length}, 0, 2);
        memory.write(at, item, 0, item.length);
        at += item.length;
      }
    }
    return memory;
  }

  /** A struct of options. Each field is a Long, terminated text, or null. The caller closes it. */
  static Memory options(Object... fields) {
    long at = Long.BYTES * (1L + fields.length);
    long texts = Arrays.stream(fields).mapToLong(field -> field instanceof byte[] text ? text.length : 0).sum();
    Memory memory = new Memory(at + texts);
    memory.setLong(0, at);
    for (int index = 0; index < fields.length; index++) {
      long word = fields[index] instanceof Long number ? number : 0;
      if (fields[index] instanceof byte[] text) {
        word = Pointer.nativeValue(memory) + at;
        memory.write(at, text, 0, text.length);
        at += text.length;
      }
      memory.setLong(Long.BYTES * (1L + index), word);
    }
    return memory;
  }

  static Memory utf8Array(List<String> texts) {
    return array(texts.stream().map(Library::utf8).toList());
  }

  /** For calls that return text, and fail with NULL. */
  static String text(long result) {
    return new Pointer(address(result)).getString(0, "UTF-8");
  }

  /** Copies the bytes of a tidecast_bytes. */
  static byte[] bytes(long data, long size) {
    return data == 0 ? null : new Pointer(data).getByteArray(0, (int) size);
  }

  static String text(long data, long size) {
    return size == 0 ? "" : new String(bytes(data, size), StandardCharsets.UTF_8);
  }
}
