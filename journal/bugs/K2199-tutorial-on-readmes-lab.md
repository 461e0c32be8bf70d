# K2199: The tutorial failed on the README's lab

Status: fixed.

## Found by

A model that played a new user of 0.9.0, from the manual alone.

## How it showed

After the README's example, `trading_day` ended with "a layout can only gain fields at its end".

## Cause

The two gave the second field of `account:?` different names.

## Fix

The tutorial calls it `exposure`, as the README and `risk_check` do. Its `tidecast changes` command also names a server now.

## Test

The test of `trading_day` first declares the layout that it finds in the README. That failed on 0.9.0 in the tester's script, and the test itself was not run without the fix.

## Cost

A lab on which the old tutorial has run needs a new folder.
