# K2151: A lone write's answer waited behind those of busy clients

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code.

## How it showed

Beside 64 busy clients, a kill switch showed on a standby after 6 ms, and was answered after 103 to 135 ms. Equal clients' shares differed up to thirteenfold.

## Cause

A client thread's turn handed out 64 answered batches, and then let every ready connection submit up to 16. So answers piled up until the channel was crowded, and whoever had many under way kept them.

## Fix

Connections that write in bulk wait in a line of their own, and keep their places in it. A turn serves all the others first, and then takes only 64 KiB from that line, or more in proportion to the others' work.

The tester's script gave these medians on four cores of a busy machine, which also ran the clients:

| Busy clients | Answer before | Answer now | Writes a second before | Now |
|---|---|---|---|---|
| 4 | 3.1 to 4.4 ms | 2.6 to 2.7 ms | 1.3 to 1.9 million | 1.8 to 1.9 million |
| 64 | 102 and 311 ms | 10 to 13 ms | 320,000 and 420,000 | 410,000 to 530,000 |
| 250 | 488 ms | 27 and 47 ms | 290,000 | 240,000 and 330,000 |

With 250, all but 2 ms of that passed before a standby showed the write. The shares of 64 clients were within two fifths of each other. A thousand clients were not tried.

## Test

`BulkWriters.LeaveNoLongLineOfAnswersBeforeALoneWrite` counts the batches that are out at once. Without the fix it failed in four of five runs.

## Cost

One more look at the sockets for each 64 KiB of bulk writes, which did not show above. While other programs took two thirds of those cores, four clients made 4% and 13% fewer writes in two pairs of runs. A write that shares its connection with a long pipeline waits for that connection's place in the line.

## What was not chosen

Handing out all answers in each turn, which the tester tried, makes the turns long.

## A second tester's figures

Another model ran it on four crowded cores. Beside 1,000 library clients, a lone write took 17 to 34 ms. Beside 1,000 stock clients that each send 200 writes and then wait, it took 168 ms, against 127 ms on 0.9.0, in one run each. So the fix seems to gain nothing for such clients.
