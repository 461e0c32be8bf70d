# K965: the partner's answers piled up behind its heartbeats

Status: fixed.

## Found by

A model that looked for flaky tests, which saw `site switch` refused once with no fault. The fixer found the cause by reading.

## How it showed

`site switch` said that no warm copy answers, just after `WAITREMOTE` had confirmed a write. That test has a heartbeat of 50 ms.

## Cause

The product was at fault. An answer needs a stamp from after its question, and an idle primary sent one only with its next heartbeat. One connection's questions are answered in turn, and up to 64 are sent 2 ms apart. So answers could be 64 heartbeats old, which is longer than the lease.

## Fix

A primary that has a question to answer sends a frame at once.

## Test

`test_the_partners_answers_do_not_wait_for_its_heartbeats`. The flaky test is unchanged.

## Cost

An idle warm site sends up to one more frame for each question.

## Tries and wrong guesses

The report blamed the test's long staleness bound, which shortened an answer's life to 1.3 s. That only made the pile show sooner.
