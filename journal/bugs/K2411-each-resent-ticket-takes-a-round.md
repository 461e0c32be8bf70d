# K2411: Each resent ticket waited for its own round

Status: fixed.

It came with the fix of [K2390](K2390-copy-at-another-node-revokes-nothing.md), and was in no release.

## Found by

A tester, which is a model that wrote none of the code.

## How it showed

Beside one other writer, a pipeline of 1,000 copies held its connection for about 2 s with syncs of 2 ms, and for 5.4 s with syncs of 10 ms.

## Cause

Each copy asked for its own proof of primacy, and the next request waited for the answer.

## Fix

One proof serves all the copies that had been received when it was asked for. More input ends it, and a failed proof is never kept.

That alone would be unsafe. After the proof, the first copy of a later request could be answered `UNKNOWN`, and yet be applied by the next primary. So the roll counts the tickets that land without a final outcome, and a proof holds only while that count stands.

## Test

`Ticketed.OneProofServesTheCopiesThatHadComeUnlessATicketLandsInDoubt` checks the sharing and both of its limits.

## Cost

The two pipelines now take 23 and 39 ms. The outcomes of a batch with tickets are scanned once more. A pipeline takes a round for each 64 KiB, and another whenever a ticketed write on that node ends in anything but success or a failed guard.

## What was not chosen

Probes could be pipelined like writes. But each takes a batch of its own, and a `MULTI` needs the error's words before its next command.
