# K857: a group of 600 keys came in part

Status: fixed.

## Found by

A tester (a model) of the table in 0.7.0.

## How it showed

Each write put 450 keys of a group and then removed 450 others, so the group had 600 at every number. About one find in a hundred gave 500 keys or fewer, and a cursor.

## Cause

A finder halved its page if its last try had seen over 1,000 keys. That try was never proven, and had met a write that was half done. A page's end by bytes rested on unproven sizes in the same way.

## Fix

Whatever makes a first page short is now proven at the page's own number. `Members` counts up to 2,000 keys of the group, and the page holds only while leaves with over 1,000 of them hold.
A page that ends by bytes reads the last byte of the first value left out, together with its own values. RESP and the local reader share this code.

## Test

`pages_test.cpp`. Its three tests of whole pages failed without the fix.

## Cost

A halved first page of a large, busy group walks up to 2,000 keys, without their values. A busy group of just over 1,000 keys now waits for a quiet moment, as one of 1,000 does.

## Tries and wrong guesses

The report proposed to halve once 1,000 keys had been proven at any number. But a group may shrink between that number and the page's.
