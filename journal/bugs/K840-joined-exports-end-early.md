# K840: a pipe of two exports that ended early was marked done

Status: fixed.

## Found by

A model that tested the data tools of 0.7.0.

## How it showed

The source died between two `export --prefix` commands in one pipe. `import` reported success, and a reservation took a missing exposure for 0.

## Cause

Each export states only its own rows, so input that ends between two looks whole.

## Fix

Joined exports are refused without `--rows`, in a pipe and in a file, so no script can come to rely on that form. `--rows` otherwise turns the digest off, so joined exports keep theirs if the count agrees.

## Test

`Rows.JoinedExportsNeedTheirCountAndKeepTheirDigests`.

## Cost

Joined exports need `--rows`. If the very first run of such a pipe ends between two exports, its bytes are exactly those of one whole export, and nothing can refuse them.

## Tries and wrong guesses

None.
