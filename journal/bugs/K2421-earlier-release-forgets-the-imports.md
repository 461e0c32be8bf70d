# K2421: an import by 0.9.0's command erases the list of earlier imports

Status: open.

## Found by

A model that tested the fix of K2123 while it rolled a cluster between the releases.

## How it shows

A file is imported, and a limit in it is then set to 0. Another file is imported with 0.9.0's command. The first command is run again with this release, exits with 0, and sets the limit to 1,000,000 again.

## Cause

The list of earlier inputs is part of the import's marker, and 0.9.0's command replaces a finished marker whole.

## What is left to try

There was no time for an attempt. The list could have a key of its own, which 0.9.0 leaves alone. Limited logins that may import, and exports, would then have to treat that key as they do the marker.

## Test

`test_an_import_is_remembered_through_one_by_the_release_before` removes the list as 0.9.0 does, and is expected to fail.
