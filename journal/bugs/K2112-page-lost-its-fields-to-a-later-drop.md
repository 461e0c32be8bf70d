# K2112: `find_records` gave a record without the fields that it had

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

Between the call's two round trips, another client removed the group's keys and dropped their layout. The page came with bare bytes.

## Cause

A page has no version of the layouts, so they are read after it, and later layouts know nothing of one that was dropped.

## Fix

A page with a key that they do not name is taken again, until the layouts are the same before it and after it. A plain `FIND` had the same gap within the node, and now checks that the layouts' entry is no newer than the page.
The libraries' check is not quite exact. It would miss a layout that is declared, written, emptied and dropped again between two reads of the same call, on its second try. Closing that needs the version in the reply to `FIND`.

## Test

`FieldReaderTest.NoPageLosesItsFieldsToALaterDrop`. No test stages the node's own race, which is a few microseconds wide.

## Cost

While others write, `find_records` on keys with no layout takes its page twice, if the cluster has any layouts. Keys that have one cost only a copy of the arguments.
