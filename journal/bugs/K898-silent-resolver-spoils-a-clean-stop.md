# K898: a silent name server spoiled a clean stop

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

With host names in `site.partner` and a name server that did not answer, a voter's stop ended with "a thread is stuck", and kept no table.

## Cause

The stop joined the partner's threads, which waited in `getaddrinfo`. Nothing interrupts that.

## Fix

Those threads resolve on another thread, which they leave behind when they are told to stop.

## Test

`test_a_silent_name_server_does_not_spoil_a_stop`.

## Cost

One short thread for each address that the link between the sites resolves.

## Tries and wrong guesses

A time limit for each name was rejected on paper. The copier resolves five names in a row, so five limits would outlast the stop, and a slow name server would cut the link.
