# K861: Java's `contents` mixed two states

Status: fixed.

## Found by

A model that tried the leads of 0.7.0's testers.

## How it showed

An action that called `next()` saw one write in 984 of its 1,000 keys.

## Cause

The pages' numbers were not compared, as they are in Python.

## Fix

`contents` throws at a page of another number than the first.

## Test

`test_javas_contents_are_of_one_state`.

## Cost

None.

## Tries and wrong guesses

None.
