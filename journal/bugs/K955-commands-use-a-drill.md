# K955: an operator's command used a drill that was named first

Status: fixed.

## Found by

A developer, which is a model, while writing the table in `test_finding_nodes.py`.

## How it showed

With a drill at the first listed address, `backup`, `status`, `changes` and a new `archive` used the drill without a word, though the other servers were of the live cluster.

## Cause

A command took the first server that served, and asked no other.

## Fix

`choose_server` asks the later servers too. If those that serve hold different books, it follows the majority, and fails if there is none.

## Test

`test_a_drill_takes_a_listed_address` and `test_a_command_does_not_guess_between_two_clusters`.

## Cost

A command logs in to every named server, and a silent one among the later servers delays it by 250 ms.

## Tries and wrong guesses

None.
