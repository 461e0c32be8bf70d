# K871: feeds and mirrors learned the voters of only one site

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

With one replica of each site listed, mirrors refused every read once the live replica stopped or restarted.

## Cause

The client stopped asking at any five voters, and a bound one dropped the other site's. Warm voters also kept a feed from saying `gone`.

## Fix

`Roster` keeps seats for each site, and `Round` weighs each site by itself.

## Test

`test_a_listed_node_fails` and `test_a_switch` in `test_finding_nodes.py`.

## Cost

None.

## Tries and wrong guesses

None.
