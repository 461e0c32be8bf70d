/* The client and the local reader, for C and for other languages' bindings. Link with -ltidecast_c.
 *
 * Each call means what the C++ one of the same name does: see the other headers. Threads
 * may share a client or a mirror, and one thread at a time may use any other object. A call that fails
 * returns NULL or -1, and tidecast_error() says why. What a call returns belongs to its object, and is valid
 * until the next call on that object returns. For those two, only the same thread's calls count, so an ended
 * thread's last result is kept until the object is closed.
 *
 * A call fails if it gets NULL for something that it needs. One that returns nothing then does nothing, and
 * one whose result is unsigned returns 0.
 *
 * Options begin with their size, as in {sizeof options, .servers = "a:7400"}, and each that is 0 or NULL has
 * its default. A later library takes a smaller struct, and an earlier one takes a larger if the rest is 0.
 * Results may grow at their ends. */
#ifndef TIDECAST_H
#define TIDECAST_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C. */

/* Of this thread's last call that failed. */
const char* tidecast_error(void);
/* Whether that was for want of a primary. Pending writes then stay pending, and the next call tries again. */
int tidecast_error_is_unavailable(void);
/* Whether it was tidecast::Discarded: the other site was promoted without an acknowledged write. */
int tidecast_error_is_discarded(void);
/* If that was a feed that cannot go on: the word of FeedBroken::reason(). Otherwise NULL. */
const char* tidecast_error_broken(void);

typedef struct {
  const char* data; /* NULL for a key that does not exist. */
  size_t size;
} tidecast_bytes;

/* A sequence number. A restored cluster refuses one whose `book` is 0, unless it inherited that. */
typedef struct {
  uint64_t value;
  uint64_t book;
} tidecast_number;

/* Where a listing goes on. Its `place` is 0 after the last page. Pass NULL for the first. */
typedef struct {
  uint64_t place;
  uint64_t seal;
} tidecast_cursor;

#define TIDECAST_WHOLE UINT32_MAX

typedef struct {
  tidecast_bytes key;
  uint32_t offset;
  uint32_t size; /* Or TIDECAST_WHOLE. */
} tidecast_range;

/* A field of a key that has a layout. In this and the next, a `name` of NULL means "value". */
typedef struct {
  tidecast_bytes key;
  const char* name;
} tidecast_field;

enum { TIDECAST_MISSING, TIDECAST_INTEGER, TIDECAST_TEXT, TIDECAST_BYTES, TIDECAST_PART };

/* What a field holds, or what a write gives it. Look at `type` first, since a missing limit is not 0. */
typedef struct {
  const char* name;
  uint64_t type;
  int64_t number;
  tidecast_bytes data;
} tidecast_value;

/* A key with no layout has no fields. */
typedef struct {
  const tidecast_value* fields;
  size_t count;
} tidecast_record;

enum {
  TIDECAST_SERVED,
  TIDECAST_STALE,
  TIDECAST_BEHIND,
  TIDECAST_DISCARDED,
  TIDECAST_INVALID,
  TIDECAST_NO_INDEX
};

typedef struct {
  uint64_t refusal; /* Unless it is TIDECAST_SERVED, there are no values, and `reason` is one word. */
  tidecast_number sequence;
  tidecast_bytes reason;
  const tidecast_bytes* values; /* One for each range, or the keys of a listing. */
  size_t count;
  tidecast_cursor cursor;         /* Of a listing. */
  tidecast_bytes next;            /* Of a find: `from` for the next page. Empty after the last. */
  const tidecast_record* records; /* One for each key. From a read of fields: one, which has those. */
  size_t record_count;
  uint64_t age_us; /* As Reading::age_us. */
} tidecast_reading;

/* For bindings to which every call is costly: copies a reading to one buffer, and returns its size. If that
 * is more than `room`, the copy is incomplete. It holds the refusal, sequence, cursor, age_us, count, reason,
 * values, record_count, records and `next`. A record is its count, and each field's type, number, name and
 * data. Numbers are unaligned int64_t. Bytes and names are a size (-1 for none), and then so many bytes. */
size_t tidecast_reading_copy(const tidecast_reading* reading, char* to, size_t room);

/* One read of a batch. `after` is the least number that it must reflect, or zeros. */
typedef struct {
  const tidecast_range* ranges;
  size_t count;
  tidecast_number after;
} tidecast_query;

typedef struct {
  const tidecast_field* fields;
  size_t count;
  tidecast_number after;
} tidecast_field_query;

/* What a query got. A value has no `name`, and that of a range is TIDECAST_BYTES or TIDECAST_MISSING. */
typedef struct {
  uint64_t refusal;
  tidecast_number sequence;
  uint64_t age_us;
  const char* reason;
  const tidecast_value* values;
  size_t count;
} tidecast_answer;

/* A call for a batch fills the buffer `to` with one answer for each query, and behind those all that they
 * point to. The buffer must not hold the queries or their keys. It needs TIDECAST_LEAST_ROOM for each query,
 * and for each value a tidecast_value and its bytes. A query whose values do not fit is refused as invalid,
 * for the reason "buffer_full". The call returns how much room they all needed. */
#define TIDECAST_MOST_QUERIES 16384
#define TIDECAST_LEAST_ROOM (sizeof(tidecast_answer) + 32)

typedef struct tidecast_reader tidecast_reader;

tidecast_reader* tidecast_reader_open(const char* table);
void tidecast_reader_close(tidecast_reader* reader);
void tidecast_reader_set_patience(tidecast_reader* reader, int64_t microseconds);
/* With 0 there is no limit. */
void tidecast_reader_set_max_age(tidecast_reader* reader, int64_t microseconds);
/* `after` is the least number that the state must reflect, or NULL. */
const tidecast_reading* tidecast_reader_read(tidecast_reader* reader, const tidecast_number* after,
                                             const tidecast_range* ranges, size_t count);
const tidecast_reading* tidecast_reader_read_fields(tidecast_reader* reader, const tidecast_number* after,
                                                    const tidecast_field* fields, size_t count);
const tidecast_reading* tidecast_reader_read_records(tidecast_reader* reader, const tidecast_number* after,
                                                     const tidecast_bytes* keys, size_t count);
int64_t tidecast_reader_read_batch(tidecast_reader* reader, const tidecast_query* queries, size_t count,
                                   tidecast_answer* to, size_t room);
int64_t tidecast_reader_read_fields_batch(tidecast_reader* reader, const tidecast_field_query* queries,
                                          size_t count, tidecast_answer* to, size_t room);
const tidecast_reading* tidecast_reader_list(tidecast_reader* reader, const char* prefix, size_t size,
                                             const tidecast_cursor* cursor);
/* The reading's values are a key, its value, the next key, and so on. For the first page, `from` is empty. */
const tidecast_reading* tidecast_reader_find(tidecast_reader* reader, const tidecast_number* after,
                                             const char* pattern, const tidecast_bytes* parts, size_t count,
                                             const char* from, size_t from_size);
const tidecast_reading* tidecast_reader_find_records(tidecast_reader* reader, const tidecast_number* after,
                                                     const char* pattern, const tidecast_bytes* parts,
                                                     size_t count, const char* from, size_t from_size);

#define TIDECAST_FOREVER INT64_MAX

/* 1, and the read in `reading`, once a key does not have its value or the read is refused. 0 at the timeout.
 */
int tidecast_reader_wait(tidecast_reader* reader, const tidecast_bytes* keys, const tidecast_bytes* values,
                         size_t count, int64_t timeout_us, const tidecast_reading** reading);

typedef struct tidecast_write tidecast_write;

enum {
  TIDECAST_PUT,     /* bytes */
  TIDECAST_DEFAULT, /* bytes */
  TIDECAST_REMOVE,
  TIDECAST_PATCH,    /* offset, bytes */
  TIDECAST_ADD,      /* offset, number */
  TIDECAST_AT_MOST,  /* offset, number */
  TIDECAST_AT_LEAST, /* offset, number */
  TIDECAST_EQUALS,   /* offset, bytes */
  TIDECAST_ABSENT,
  TIDECAST_AT_MOST_KEY,  /* offset; the bound's key in bytes, and its offset in number */
  TIDECAST_AT_LEAST_KEY, /* the same */
  TIDECAST_PUT_INT,      /* number */
  TIDECAST_DEFAULT_INT,  /* number */
  TIDECAST_PATCH_INT,    /* offset, number */
  TIDECAST_EXISTS,
  TIDECAST_RECENT /* offset; the most age in number, in microseconds */
};

tidecast_write* tidecast_write_new(void);
void tidecast_write_free(tidecast_write* write);
void tidecast_write_clear(tidecast_write* write);
/* Adds a clause, and copies its arguments. Those that its verb does not take are ignored. */
int tidecast_write_clause(tidecast_write* write, int verb, const char* key, size_t key_size, uint32_t offset,
                          int64_t number, const char* bytes, size_t size);
/* The same by name. PUT, DEFAULT and PATCH take a record's fields. ADD, AT_MOST, AT_LEAST, EQUALS and
 * RECENT take one. PUT and DEFAULT leave out a value that is TIDECAST_MISSING. */
int tidecast_write_fields(tidecast_write* write, int verb, const char* key, size_t key_size,
                          const tidecast_value* values, size_t count);
/* AT_MOST_KEY or AT_LEAST_KEY, by name. */
int tidecast_write_bound(tidecast_write* write, int verb, const tidecast_field* field,
                         const tidecast_field* bound);
/* Adds source * times / over to the field, rounding towards zero. `over` may be NULL. */
int tidecast_write_add_key(tidecast_write* write, const tidecast_field* field, const tidecast_field* source,
                           int64_t times, const tidecast_field* over);
/* A guard must follow. Unless that holds, the `count` changes after it are skipped. */
int tidecast_write_only_if(tidecast_write* write, uint32_t count);
int tidecast_write_unchanged(tidecast_write* write, const char* key, size_t key_size,
                             const tidecast_number* sequence);

enum {
  TIDECAST_APPLIED,
  TIDECAST_GUARD_FAILED,
  TIDECAST_FULL,
  TIDECAST_REJECTED,
  TIDECAST_SKIPPED,
  TIDECAST_UNKNOWN,
  TIDECAST_FENCED,
  TIDECAST_NO_OUTCOME /* From poll: none has arrived. From last_outcome: there was no write. */
};

/* As tidecast::Explanation. A name is never NULL, and `bound_key` has no data unless the bound was stored. */
typedef struct {
  tidecast_bytes key;
  tidecast_value found;
  tidecast_bytes bound_key;
  tidecast_value bound;
} tidecast_explanation;

typedef struct {
  uint32_t status;
  uint32_t clause;
  uint64_t request;
  tidecast_number sequence;
  tidecast_bytes reason;
  const tidecast_explanation* explanation; /* Or NULL. */
  uint64_t skipped_ifs;                    /* Bit n is set if the write's nth only_if skipped, from 0. */
} tidecast_outcome;

typedef struct tidecast_client tidecast_client;

typedef struct {
  size_t size;
  const char* servers; /* Like "a:7400,b:7400". */
  const char* name;
  const char* user;
  const char* password;
  const char* tls_ca;
  int64_t timeout_ms;
  int64_t silence_ms;
  int64_t read_timeout_ms;
  int64_t fallback_timeout_ms;
  int64_t max_age_us;
} tidecast_client_options;

/* A tidecast::FallbackReader, which takes every call of a reader. */
tidecast_reader* tidecast_reader_open_with(const char* table, const tidecast_client_options* options);
/* Why it has no other node to ask just now. Empty if it has one. */
const char* tidecast_reader_trouble(tidecast_reader* reader);

tidecast_client* tidecast_client_open(const tidecast_client_options* options);
/* For a task that moves between threads. Close it as a client. */
tidecast_client* tidecast_client_session(tidecast_client* client);
/* No call on it may be running. */
void tidecast_client_close(tidecast_client* client);

const tidecast_outcome* tidecast_client_write(tidecast_client* client, const tidecast_write* write);
int tidecast_client_submit(tidecast_client* client, const tidecast_write* write);
int tidecast_client_flush(tidecast_client* client);
const tidecast_outcome* tidecast_client_next(tidecast_client* client);
const tidecast_outcome* tidecast_client_poll(tidecast_client* client);
size_t tidecast_client_pending(const tidecast_client* client);

int64_t tidecast_client_last_request(tidecast_client* client);
const tidecast_outcome* tidecast_client_last_outcome(tidecast_client* client);
int tidecast_client_forget(tidecast_client* client);
/* 1 once the second site has synced that write, or 0 at the timeout. */
int tidecast_client_wait_remote(tidecast_client* client, const tidecast_number* sequence, int64_t timeout_ms);

const tidecast_reading* tidecast_client_read(tidecast_client* client, const tidecast_number* after,
                                             const tidecast_range* ranges, size_t count);
const tidecast_reading* tidecast_client_read_fields(tidecast_client* client, const tidecast_number* after,
                                                    const tidecast_field* fields, size_t count);
const tidecast_reading* tidecast_client_read_records(tidecast_client* client, const tidecast_number* after,
                                                     const tidecast_bytes* keys, size_t count);
int64_t tidecast_client_read_batch(tidecast_client* client, const tidecast_query* queries, size_t count,
                                   tidecast_answer* to, size_t room);
int64_t tidecast_client_read_fields_batch(tidecast_client* client, const tidecast_field_query* queries,
                                          size_t count, tidecast_answer* to, size_t room);
const tidecast_reading* tidecast_client_list(tidecast_client* client, const char* prefix, size_t size,
                                             const tidecast_cursor* cursor);
const tidecast_reading* tidecast_client_find(tidecast_client* client, const tidecast_number* after,
                                             const char* pattern, const tidecast_bytes* parts, size_t count,
                                             const char* from, size_t from_size);
const tidecast_reading* tidecast_client_find_records(tidecast_client* client, const tidecast_number* after,
                                                     const char* pattern, const tidecast_bytes* parts,
                                                     size_t count, const char* from, size_t from_size);
int tidecast_client_sequence(const tidecast_client* client, tidecast_number* sequence);

/* `fields` is like "limit INT state TEXT 8". Unless `at` is NULL, it gets a number at which that holds. */
int tidecast_client_declare(tidecast_client* client, const char* pattern, const char* fields,
                            tidecast_number* at);
int tidecast_client_adopt(tidecast_client* client, const char* pattern, const char* fields,
                          tidecast_number* at);
int tidecast_client_drop_layout(tidecast_client* client, const char* pattern, tidecast_number* at);
/* A line for each. */
const char* tidecast_client_layouts(tidecast_client* client);

typedef struct tidecast_feed tidecast_feed;
typedef struct tidecast_mirror tidecast_mirror;

typedef struct {
  size_t size;
  const tidecast_bytes* prefixes;
  size_t count;
  const char* cursor;    /* Not for a mirror. */
  const char* file;      /* Not for tidecast_client_changes(), */
  int64_t staleness_ms;  /* and nor is this. */
  uint64_t with_records; /* Unless it is 0, a feed's events and contents have records. */
} tidecast_feed_options;

/* `options` may be NULL. The results may outlive the client. */
tidecast_feed* tidecast_client_changes(tidecast_client* client, const tidecast_feed_options* options);
tidecast_feed* tidecast_client_follow(tidecast_client* client, const tidecast_feed_options* options);
tidecast_mirror* tidecast_client_mirror(tidecast_client* client, const tidecast_feed_options* options);

enum { TIDECAST_CHANGE_PUT, TIDECAST_CHANGE_PATCH, TIDECAST_CHANGE_REMOVE };

typedef struct {
  uint32_t kind;
  uint32_t offset;
  tidecast_bytes key;
  tidecast_bytes bytes;
} tidecast_change;

typedef struct {
  tidecast_bytes key;
  tidecast_bytes before;
  tidecast_bytes after;
} tidecast_update;

typedef struct {
  tidecast_number sequence;
  int64_t unix_us;
  size_t count;
  const tidecast_change* changes; /* From tidecast_client_changes(). Otherwise NULL. */
  const tidecast_update* updates; /* From tidecast_client_follow(). Otherwise NULL. */
  const tidecast_record* records; /* One for each change, or two for each update: before and after. */
  size_t record_count;
} tidecast_event;

void tidecast_feed_close(tidecast_feed* feed);
/* 1, and the next write in `event`, which is valid until this is next called. 0 at the timeout. */
int tidecast_feed_next(tidecast_feed* feed, int64_t timeout_us, const tidecast_event** event);
const char* tidecast_feed_cursor(tidecast_feed* feed);
/* These two need a feed from tidecast_client_follow(). The mirror is the feed's, so do not close it. */
const tidecast_reading* tidecast_feed_contents(tidecast_feed* feed, const tidecast_cursor* cursor);
tidecast_mirror* tidecast_feed_mirror(tidecast_feed* feed);

/* For bindings, in place of tidecast_feed_next(): copies the write that follows the number `taken` to one
 * buffer, as tidecast_reading_copy() does. So a call whose result did not fit can be made again. The copy
 * holds the cursor's number, and the write's sequence (0 at the timeout), unix_us, count and record_count.
 * Each change is then its kind, offset, key and bytes, or each update its key and values, and its records. */
int64_t tidecast_feed_copy(tidecast_feed* feed, uint64_t taken, int64_t timeout_us, char* to, size_t room);

/* For a task that moves between threads. Close it as a mirror. The mirror ends with the last of them. */
tidecast_mirror* tidecast_mirror_session(tidecast_mirror* mirror);
/* No call on it may be running. */
void tidecast_mirror_close(tidecast_mirror* mirror);
const tidecast_reading* tidecast_mirror_read(tidecast_mirror* mirror, const tidecast_number* after,
                                             const tidecast_range* ranges, size_t count);
const tidecast_reading* tidecast_mirror_read_fields(tidecast_mirror* mirror, const tidecast_number* after,
                                                    const tidecast_field* fields, size_t count);
const tidecast_reading* tidecast_mirror_read_records(tidecast_mirror* mirror, const tidecast_number* after,
                                                     const tidecast_bytes* keys, size_t count);
int64_t tidecast_mirror_read_batch(tidecast_mirror* mirror, const tidecast_query* queries, size_t count,
                                   tidecast_answer* to, size_t room);
int64_t tidecast_mirror_read_fields_batch(tidecast_mirror* mirror, const tidecast_field_query* queries,
                                          size_t count, tidecast_answer* to, size_t room);
const tidecast_reading* tidecast_mirror_list(tidecast_mirror* mirror, const char* prefix, size_t size,
                                             const tidecast_cursor* cursor);
int tidecast_mirror_save(tidecast_mirror* mirror);
const char* tidecast_mirror_trouble(tidecast_mirror* mirror);

/* NOLINTEND(modernize-use-using, readability-identifier-naming) */

#ifdef __cplusplus
}
#endif
#endif
