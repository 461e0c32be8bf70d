# K909: the certificate authority expired with no warning

Status: fixed.

## Found by

A model that tested the operator's tools of 0.7.0.

## How it showed

With five days left on `ca.pem`, `configure` made certificates for a year. `status` and the metric showed nothing, and clients would have failed on the sixth day.

## Cause

Nodes know only their own certificate's end, and that ignored its authority's.

## Fix

A certificate ends no later than its authority, so the usual warnings cover both. An authority that has expired signs nothing. The guide says how to renew it.

## Test

`test_no_certificate_outlasts_its_authority`.

## Cost

None.

## Tries and wrong guesses

None.
