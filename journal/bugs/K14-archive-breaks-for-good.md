# K14: an archiver that is away for too long loses its place

## Found by

The project's own documents.

## How it showed

With `retain_log` at 4 MiB, 40 MB of writes during a stop ended the archive. The archiver exits with 1 and names the cause.

## Cause

The voters keep `storage.retain_log` of their log, and know nothing of an archive.

## Fix

**No fix keeps the other promises.** A voter's folder is promised to need no more than `R + 2A + 4S + 512 MiB`. Let the archiver be dead while clients overwrite one key with random bytes, more than all five folders may hold.
Those writes cannot be stored anywhere, so the cluster must either drop some or stop taking writes, and it promises to serve whenever its own nodes are sound.
A slot that keeps more for an archiver only moves that bound, as raising `retain_log` does today.

A shorter absence is too long if no voter has kept its log. Nothing can help if all five folders were replaced meanwhile. The log that a snapshot replaces is retained since
[K246](K246-snapshots-leave-a-gap-in-the-archive.md), but only until the voter's next start. Keeping it longer is possible, with a record of it in the checkpoint's label, and was not built.

The absences that the product itself caused are gone with K52. The guide says to size `retain_log` for the longest outage, and the example alerts page
when an archiver is down.

## Test

`test_it_resumes_after_more_than_the_kept_log_was_written` is expected to fail, and so is the case of `test_it_resumes_after_every_voter_has_taken_a_snapshot` with restarts.

## Cost

None.

## Tries and wrong guesses

None.
