# K997: copying may slow the live site

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

[On a noisy host](../site-link.md), the median `send_to_serve` was 311 and 795 µs while the site was copied, and 188 and 150 µs with the link cut.

## Cause

It is not known. In the lab, the standby that feeds the copy shares the primary's client cores.

## Fix

Left to try: repeat the benchmark on a calm host, with cores of its own for that standby.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

None.
