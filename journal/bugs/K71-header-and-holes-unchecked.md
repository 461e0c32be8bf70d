# K71: damage to a table's header or holes was never mended

Status: fixed.

## Found by

The outside checks of 0.5.1, on storage and on bad input.

## How it showed

After a flipped bit in the hasher, a node reloaded and then listed keys in another order for good. A bit in the condition ended the node, and one in a stripe refused listings. A zeroed link between holes ended the node when its table filled.

## Cause

The scrub covered only entries and slots, and `clear()` kept the header. The writer also read its own state back from the shared header. A hole had no check, so any bytes with its mark passed.

## Fix

The writer keeps its own copies of the header's fields (`header_copy.hpp`), and goes by those. It compares them at each turn, and the stripes at each round of the scrub. A reload and a warm start write the header afresh from them.
A hole carries a check of its place and both links.

## Test

`Damage.AnyFieldOfTheHeaderThatCanMisleadIsFoundAndWrittenAgain`, `Damage.AKeptTablesHeaderIsWrittenAgain` and `Damage.ScrubFindsAnyFlippedBitOfAHolesLinks`.

## Cost

About 130 bytes are compared in each turn of the node, and a removal computes a few CRC steps.

## Tries and wrong guesses

With checked holes, a scan waited for any hole that a put was filling, and `Scan.SeesNoCellThatIsStillBeingWritten` failed. A put now keeps the hole's first word until the rest of the entry is in place.
