# K14: an archiver that is away for too long loses its place

## Found by

The project's own documents.

## How it showed

With `retain_log` at 4 MiB, 40 MB of writes during a stop ended the archive. The archiver exits with 1 and names the cause.

## Cause

The voters keep `storage.retain_log` of their log, and know nothing of an archive.

## Fix

It stays open, because no fix covers every absence. A voter's folder has a promised bound, so once that much has been written it must either drop what
the archiver lacks or refuse writes, and a dead archiver must not stop the cluster. A slot that keeps more for an archiver only moves that bound, as
raising `retain_log` does today.

The absences that the product itself caused are gone with K52. The guide says to size `retain_log` for the longest outage, and the example alerts page
when an archiver is down.

## Test

`test_it_resumes_after_more_than_the_kept_log_was_written` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
