# K1281: a name with addresses at both sites stopped at the warm one

Status: fixed.

## Found by

A tester, which is a model, by trying to break the fix of [K1181](K1181-name-stops-at-a-lonely-node.md) before the release of 0.8.0.

## How it showed

One name had an address at each site. After `site switch`, running clients could not write, and new ones could not write, read, open a mirror or take a backup. Nothing was lost.

## Cause

The dialers stopped at the first node that knew a primary. A warm node knows its own site's, and so does a node of another cluster.

## Fix

Both dialers grade each address by how far it gets in one list: it takes the login and is trusted, the client may use its cluster, it knows a primary, and its site serves. They stop at full marks, and otherwise take the best.

Three more things would have kept a name at the wrong site. A reader kept its connection there, so it now dials such a name again when a closed site refuses it. A near warm node hid that the far site needed more than a search's first 50 ms, so a late answer now doubles that too. And a slow login that had kept its place skipped the grading.

An operator's command prefers the cluster that the name first led it to, so that `site switch` does not report on the other site. A client that has had no result yet cannot tell which of two unrelated clusters is meant, and takes the first, as it does with a list.

## Test

The `TwoAddresses` tests in `cluster_test.cpp`, `test_a_name_leads_to_the_live_site` and `test_a_name_leads_past_another_cluster`. A refused login is in `Cluster.ANameLeadsPastANodeThatKnowsNoPrimaryOrRefusesTheLogin`, and a bad certificate takes the same path.

## Cost

While none of a name's addresses is at a site that serves, each connection tries them all, and waits for each silent one. That includes a name that has several addresses at the warm site alone. A command that is meant for the site that is not live needs a name or an address of that site alone.

## Tries and wrong guesses

Ranking a live site above a node that knows a primary was rejected on paper: `site promote` would then go to the live site that has lost its majority.
