# K10: a stock client that resends applies a plain write twice

Status: fixed.

## Found by

The project's own documents. After 0.8.0, a model that read the clients' sources found that ioredis before 5.8, iovalkey and Lettuce 6.3 escaped that release's partial fix.

## How it showed

After a lost connection, several Redis clients send their unanswered commands again. A plain write was then applied twice, perhaps over another client's later write. The real ioredis 5.7.0 put a limit that had been set to 0 back to 1,000,000.

## Cause

A plain write carried no identity.

## Fix

Every write that changes anything needs `ONCE` or a single-use ticket, and so does an order of `SITE`. A ticket that no longer holds gets `UNKNOWN`. The check of libraries' names, and `+noresend`, are gone. [tickets.md](../tickets.md) has the design.

## Test

`test_tickets.py` has redis-py 4.3 resend alone, in a pipeline and in `MULTI`, through a pool and a proxy, and across a fail-over, a handover and a restart. `test_ioredis_with_its_defaults_applies_no_write_twice` runs that library with and without its name.
`tickets_test.cpp` covers the ring, the seal, and each refusal. The torture sends a used ticket on each new connection.

## Cost

A program that sent plain writes must take tickets or number its writes. A ticket costs about 1,100 instructions on a client thread.

## Tries and wrong guesses

0.8.0 refused plain writes only from clients that named their library. This entry then said that no rule was left to try, since a right program and a resending one send the same bytes, and `redis-cli PUT` had to keep working.
The first half is true. The second was a choice, and `tidecast write` now does that job.

Watching for a lost reply cannot work: a proxy's kernel may have acknowledged it. `CLIENT SETNAME` gives no identity, since a pool's connections share a name and no command has a number.
