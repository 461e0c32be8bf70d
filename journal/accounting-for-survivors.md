# Accounting for every survivor

## The problem

After three voters are lost, the newest writes may be in another voter's folder, or only in a replica's memory. `recover` looked at one folder. Each case was staged, and lost 100 acknowledged writes that still existed:
[K17](bugs/K17-recover-on-the-wrong-survivor.md) and [K271](bugs/K271-recovery-destroys-a-replicas-newer-writes.md). The options below were weighed by reading, and only the chosen ones were built.

## How `recover` learns what the others hold

| Option | Verdict |
|---|---|
| The operator types each node's end | A slip loses writes, and nothing checks it. |
| Connect to every node | It needs 64 addresses, and a replica's client port may listen only on loopback. |
| Use the epoch and the applied number that `NODES` already gave | The epoch is the elector's, which failed elections raise. A restarted voter has not applied the end of its log. A number alone misleads too, since a primary that was cut off can log more writes than its successor. |
| **Add the end of the log or table to each report** | Chosen. Without a primary, every node already broadcasts its report, so one address answers for all. It costs 16 bytes in a probe. |

Only reports made after the command began count, since an older one may be from before the last writes. With the default timers that takes up to a second for each server, or three if a node has just gone silent.
The replicas to expect come from the roll that voters keep for raising the capacity, and from whatever the running nodes have heard. So a replica that joined after the survivor stopped is missed if no named server hears it.
An empty voter, or a list of servers that are all silent, is no account ([K329](bugs/K329-empty-voter-passes-for-accounted.md)).

A recovery's own opening record outranks every log. It is left out of the comparison, or a folder that was recovered by mistake would look newer than the right one.

A folder does not say which voter it is. Taking it for the one voter that is left unnamed would need no option, but an operator who listed the survivor's own number as lost would then hide another voter. So `--node` is required.

## How a stale table is saved

Having `recover` fetch the replica's table would save a step. But a file also serves when all five voters are gone, can be taken before anything is stopped, and needs no second way to build a folder. So `backup` makes one, and `restore` takes it.

The file has another trailer, so nothing takes it for a backup whose end was acknowledged. Its mark comes first, so that a trailer which is cut short cannot pass for the ordinary one.

A restore keeps the numbers up to the one that `STATEHASH` gives, where the node's state last agreed with the primary's. Keeping only the acknowledged ones was the alternative. A follower knows that mark only as a position, and forgets it with the epoch,
so it would have needed new work on the path of every frame. It would also gain nothing: a committed number names one write, and `recover` already keeps those.

An ordinary backup waits for another node to agree with its hash, which shows that it will load. This one cannot, so `inspect` loads it, and the runbook leaves the replicas running until `restore` has.
