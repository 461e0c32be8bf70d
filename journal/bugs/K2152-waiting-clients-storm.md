# K2152: Each waiting library client opened 16 connections a second

Status: fixed.

## Found by

A model that tested 0.9.0 at its peak rates, as a lead with no script. It was staged for this fix.

## How it showed

Threads with a client each wrote in a loop, on two cores, to five voters on two others. Each figure is the range of four spells of 2 s, on a shared machine.

| Case | Connections a second, before | After |
|---|---|---|
| 300 clients, syncs of 100 ms | 4,570 to 4,710 | 0 |
| 2,000 clients, two runs | 8,900 to 19,200 | 0 to 2,100 |
| 300 clients, three voters down | 12,600 to 17,600 | 6,400 to 7,900 |

In the first case the TCP segments fell from 105,000 a second to 9,500. The rate of writes in the second was 10,000 to 16,000 both before and after, so the tester's fall to zero was not seen there.
In the third, the old library had made no write about 5 s after the voters were started again. The new one was writing within 3 s. Each was run once.

## Cause

A client that waits asks a standby whether the primary has been replaced. It asked about 450 times a second, and went to another standby after every 50 ms without news. Those times suit a fail-over, but under overload every wait is that long.
A client with no primary also opened a connection every 2 ms, for as long as the outage lasted.

## Fix

The client remembers the shorter of the last two silences that this primary ended by itself. It asks only after that long, then four times in each such span, and gives a standby three of them. It keeps one that serves, and within one silence its patience doubles.
A search pauses after each answer for a sixteenth of its time so far, up to 100 ms. A crowd that has waited for long thus costs the live nodes ten connections a second for each client.

## Test

The two cases of `WitnessTest` and `Cluster.ALongSearchSlowsDown` fail without the fix.

## Cost

A lone client resumed 108 to 111 ms after a freeze of the primary, and 107 to 115 ms before the fix, in seven freezes each with timers four times the default.
By design, a client whose writes were already slow notices a successor no sooner than its usual wait. A search ends up to a sixteenth later, or by a few such pauses if it must visit several nodes.

## Other ways

Only keeping a standby that answers would keep one that is cut off with the primary, and would leave the questions. Keeping a connection to every standby would take five descriptors for each client. Neither was built.
