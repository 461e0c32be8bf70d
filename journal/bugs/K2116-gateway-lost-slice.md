# K2116: The tutorial's gateway approved from a slice that a promotion had lost

Status: fixed.

## Found by

A model that staged earlier readers' suspicions on 0.9.0, and wrote none of the code.

## How it showed

Under a limit of 10,000, another desk reserved 10,000 at the promoted site, and the gateway then approved 9,000 more.

## Cause

The local node refused the reservation's number as discarded. The gateway then read through its client, without that number.

## Fix

It reads only through a `FallbackReader`, always after its reservation. On `discarded` it makes an empty write, which throws `Discarded` if the loss was its own, so that it ends and is replaced. `risk_check` does the same.

## Test

`test_a_gateway_ends_once_a_promotion_has_lost_its_slice` fails without the fix.

## Cost

A gateway on a host of the warm site now blocks every order until that site is live, since a reader never asks the other site.
