# K912: a crash loop raised no alert

Status: fixed.

## Found by

A model that ran 0.7.0 with a real Prometheus.

## How it showed

A replica was killed every 20 s, and was down for 11% of the time. No alert fired.

## Cause

`TidecastNodeDown` needs an unbroken minute, and a dead node counts no refusals.

## Fix

`TidecastNodeRestarting` pages after three restarts or lost scrapes in 15 minutes.

## Test

`test_alerts.py` has a loop that the scrapes see, one that they miss, and a single restart that must page nobody.

## Cost

None.

## Tries and wrong guesses

The uptime alone is not enough, since a node that is always scraped at the same age shows no reset.
