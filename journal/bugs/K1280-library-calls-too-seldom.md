# K1280: a library called too seldom to get the role back for the only voter that it reached

Status: fixed.

## Found by

A tester, which is a model, by trying to break the fix of [K987](K987-lone-reachable-voter-cannot-lead.md) before the release of 0.8.0.

## How it showed

The clients' network split, and left them with a voter that then gave way. With `timers.election` at 200 ms, a write with a timeout of 30 s ended with `Unavailable`, in Python and C++.

## Cause

After about 5 s, the search spent a whole `silence` on each of the four silent voters, and so called the fifth only every 4 s. A call counts for 2 s, and the role comes back after 3 s of calls.

## Fix

A search that has lasted 250 ms keeps its connection to each voter that answers, and sends `INFO` on it between its tries of silent nodes. The order of the search is unchanged.

A `silence` of 2 s or more would still leave gaps. So a node that has failed a whole try gets short ones again once another has answered, and every cycle of doubling then has a stretch of frequent calls.

## Test

`test_a_library_that_searches_calls_it_often_enough`, `Cluster.ALongSearchGoesOnCallingAVoterThatAnswered` and `Search.ALostNodeGetsShortTriesAgainOnceAnotherAnswers`. No test runs real nodes with a longer `silence`.

## Cost

A long search holds one connection to each voter that answers, and sends it at most four more `INFO` a second.

## Tries and wrong guesses

Three others were rejected on paper. If a call counted for 6 s, one probe from a monitor beside a cut-off voter would take the role from an idle cluster. Visiting the voter again out of turn would upset the turns between two sites. A cap on each try would shut out a slow network.
