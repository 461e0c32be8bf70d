# K59: two client names could share one record

Status: fixed.

## Found by

The outside checks of 0.5.1, on commands and access and on leads about clients.

## How it showed

A user who was limited to `gateway-` names computed one with the hash of `settlement-engine`. It read, claimed and forgot that record, and the owner's resent payment was applied twice. Claims under long twins of short names also overfilled the table.

## Cause

A record is keyed by the unkeyed XXH3-128 of its name, which has easy second preimages, and the name in its head was never compared. A draft also joined two requests into one run by that hash alone.

## Fix

`OnceRecord::state` compares the stored name, and so do drafts and the sequencer. A record that is made while another name has its id is displaced, to keys that start with its name's SHA-256. A bit in each of its log items says so, so a replay needs no look at the table, and older logs and checkpoints mean what they did.

## Test

`Twins` in `src/state/writes/names_test.cpp`. `Twins.OneThatCameFirstDoesNotBlockTheOther` failed before records were displaced.

## Cost

One comparison of the name for each batch, and a SHA-256 for each look at a name that has no record under its id. The first write of each batch under a displaced name is decided without its draft.

## Tries and wrong guesses

The first fix refused the second name with `ERR`, so a twin that came first could block its victim.
