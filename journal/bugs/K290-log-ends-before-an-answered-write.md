# K290: `LOG` and `changes` could end before a write that had been answered

Status: fixed.

## Found by

A lead from reading, in an outside check of 0.6.0, which was staged later.

## How it showed

The primary heard no frames while 50 clients wrote 3.2 MB, and one more wrote after them. When the frames came back, all were acknowledged at once. A `LOG` that followed the last answer then gave only 130 KB, and ended with `OK`.
`changes --until-time` left out that write, and exited with 0.

| Runs of ten that missed it | `LOG` | `changes` |
|---|---|---|
| As the lab schedules threads | 1 | 0 |
| With the primary on one core, and its node's thread at idle priority | 8 | 4 |

## Cause

A voter's `LOG` ended at the lesser of what was acknowledged and what it had applied. That suits a follower, which may not hold the rest. But a primary answers all its writes in one turn, and then applies only 64 KiB in each.

## Fix

On the primary, `LOG` ends at what is acknowledged.

## Test

`test_the_log_holds_a_write_that_the_primary_has_answered_and_not_yet_applied` failed three times in three without the fix. `test_a_list_may_start_at_a_write_that_is_yet_to_be_acknowledged` covers `--from`.

## Cost

None.

## Tries and wrong guesses

`changes` first sends a `LASTONCE`, which is not admitted while the table is behind, so it looked safe. But one that is admitted before the commit jumps is answered with the rest.

`changes` then still checked `--from` against what the primary has applied, which was suspected of the same fault. In 15 such jumps, it never refused to start after a write that had been answered before it began.
It did refuse five of 15 runs that began before those writes were acknowledged. The log did end earlier as those began, so that was left.
Since it reads through `CHANGES`, it takes the end from the primary's log, and waits until all of that is acknowledged. The bug stayed listed only because nobody had staged it again.
