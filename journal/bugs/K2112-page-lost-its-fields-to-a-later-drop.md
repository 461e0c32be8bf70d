# K2112: `find_records` gave a record without the fields that it had

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

Between the call's two round trips, another client removed the group's keys and dropped their layout. The page came with bare bytes.

## Cause

A page has no version of the layouts, so they are read after it, and later layouts know nothing of one that was dropped.

## Fix

If a page has a key that the later layouts do not name, the library reads the number of the last write to the layouts' entry. It takes the page again if that is higher than the page's. A plain `FIND` had the same gap within the node, and makes the same check.
The number comes as a range that lies past any value, so local readers, rounds and fallbacks all carry it, and a node of 0.9.0 answers it with no bytes. With such a node the library falls back on the first try below, so the check is exact once the nodes are upgraded.

## Test

`NoPageLosesItsFieldsToALaterDrop` and `NoPageLosesItsFieldsToALayoutThatCameAndWent` in `field_reader_test.cpp`, and `test_every_node_tells_when_the_layouts_were_last_written` in `test_named_reads.py`. No test stages the node's own race, which is a few microseconds wide.

## Cost

While others write, `find_records` on keys with no layout makes one more small read, if the cluster has any layouts. Keys that have one cost only a copy of the arguments. Every read compares each range's offset with a constant, which is about 40 more instructions for a `trading` check, or 1 to 2%.

## Tries and wrong guesses

The first fix took the page again until the layouts' version was the same before it and after it. But the version is a hash, and returns when a layout is declared, written, emptied and dropped between two reads.
An option of `FIND` would have been refused by nodes of 0.9.0, and their libraries take an entry with a count of drops for no layouts at all.
