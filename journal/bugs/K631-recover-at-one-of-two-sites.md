# K631: `recover` made a second live site without asking

Status: fixed.

## Found by

The [outside check of two sites](../outside-check-of-two-sites.md), by reading. No release had it.

## How it showed

`recover` accepted the folder of a warm site, and told the operator to start the result. That cluster is live and alone, so it would approve trades beside the real live site. The guide sent an operator there whenever three voters had lost their disks.

## Cause

A recovery clears the site record. It mentioned the other site only after it had changed the folder.

## Fix

`recover` changes nothing at a site that is paired, held, warm or has yielded, and names the step that fits. It goes on with `--other-site-is-stopped`, the statement that a promotion needs.

## Test

`test_either_site_is_recovered_only_once_the_other_is_said_to_be_stopped` fails without the fix.

## Cost

None for a cluster with no partner. An ordinary `restore` still only warns, since it changes no folder of either site, and drills restore backups while both run.
