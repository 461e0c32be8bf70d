# K2200: The tutorial's gateway kept its slice after the limit fell

Status: fixed.

## Found by

A model that played a new user of 0.9.0, from the manual alone.

## How it showed

A gateway whose orders were larger than the rest of its slice still held 2,000 under a new limit of 1,500, so another gateway could approve nothing.

## Cause

It returned after a failed reservation, before it looked at the limit.

## Fix

It reads the account after a failed reservation too.

## Test

`test_a_gateway_gives_its_slice_back_though_its_orders_are_too_large` fails without the fix.

## Cost

One local read for each order that is refused so.
