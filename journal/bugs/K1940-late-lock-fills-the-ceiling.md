# K1940: a reader that locks its memory late fills the unused ceiling

Status: open.

## Found by

Found by a tester, which is a model. It asked what else could touch the pages that a table leaves alone.

## How it showed

A node had 64 MiB of `memory` and a ceiling of 700 MiB, and its table took 138 MiB. A program opened a reader, called `mlockall(MCL_CURRENT | MCL_FUTURE)`, and exited. The table then took 882 MiB.

## Cause

A reader maps the table up to its ceiling, so that growth needs nothing of it. A lock faults every mapped page in, a read fault gives a memfd a page, and a sealed piece gives none back.

## Fix

None yet. The reader could map the unused part with no access, which a lock skips, and open it as the node grows. But a read must then never meet an entry there first, and that needs a new word in the header.

## Test

`test_a_reader_that_locks_its_memory_takes_none_of_the_unused_ceiling[after]` is expected to fail.

## Cost

None.

## Tries and wrong guesses

A lock that comes before the reader, or that has `MCL_ONFAULT`, takes nothing.
