# K2173: A plain feed stopped for good at an accented letter

Status: fixed.

## Found by

Two testers of 0.9.0, which are models that wrote none of the code.

## How it showed

A `PUT` changed "Müller" to "Möller". No node gave a plain consumer that write or any later one, although a plain `READ` gave the value.

## Cause

A put over a value of the same size is logged as the bytes that differ, which were half a character. A plain connection got `ERR` for bytes that are not text, and a feed cannot pass a write by.

## Fix

The sequencer widens each span to whole characters. That does not help with logs that are already written, or with a client's own `PATCH`, and the log lacks the other half. So a plain feed now refuses nothing for its bytes: whatever is not text comes as an array of integers, which no client decodes. That also covers records under a layout that was since dropped.

## Test

`test_a_feed_gives_whole_characters_and_passes_halves_of_them`. Two older tests expected `ERR` for binary values, and now expect the exact array.

## Cost

A span may be up to six bytes longer. A byte that is not text takes up to six in a plain reply. A consumer that stopped at such a value now gets an array.

## What was not chosen

New kinds of change, such as `patchhex`, would be passed over in silence by a consumer that ignores kinds which it does not know.
