# K1481: `site lost` marked a lost write as resent

Status: fixed.

## Found by

A model that tested 0.8.0 from outside.

## How it showed

A client that followed "Writing your own client" found its last fill discarded after a promotion, and resumed from `LASTONCE` under its old claim. Its next fill had the same clauses, and took the lost one's request number. Three fills of 100 were acknowledged, the position was 200, and the lost fill was marked `resent_as`, which tells the operator to leave it.

## Cause

The tool took the same name, claim, number and clauses for proof of a resend. It is proof only if the client takes a new claim before it resumes. The libraries do, but no log shows which program wrote. The two histories, "unanswered and sent again" and "answered, lost, and followed by a twin", leave the same two logs.

## Fix

Such a write is `maybe_resent_as`. It is `resent_as` only if the operator states with `--library-name` that a library writes under that name.

## Test

`test_a_new_write_that_takes_a_lost_ones_number_does_not_pass_for_its_resend`. The other tests of that file now make the statement, and expect what they did.

## Cost

Without the statement, the operator must look up every resend in its client's records.

## Tries and wrong guesses

These were dropped on paper.

- Asking for a new claim in the manual leaves the false verdict for every client that was written before.
- A promoted site that fences all old claims would also refuse true resends, and so break the promise of `ONCE`.
- Fencing the claim at `LASTONCE` would let a monitor's question stop a writer, and a client can also learn its next number from `OUTOFORDER`.
- A renewal of the claim is no evidence, since a client may renew and then resume.
