# K911: a changing label kept `TidecastPartnerUnheard` from firing

Status: fixed.

## Found by

A model that ran 0.7.0 with a real Prometheus.

## How it showed

With the link cut under bursts of writes, the alert never fired.

## Cause

It inherited every label of `tidecast_info`, so each change of `writes_wait_for` began its 15 s again.

## Fix

The rule counts its series, and so has no label. No other rule takes its labels from that metric.

## Test

`test_alerts.py` gives each rule its fault, and requires that no other alert fires. This rule also gets a label that changes at every scrape.

## Cost

None.

## Tries and wrong guesses

None.
