# One wait between handovers

**Problem.** In 0.4.0 a new primary that was late or lossy, while its predecessor had recovered, blamed the load and kept the
role. Delaying a primary's frames until it gave way, and then its successor's, left a successor that led for ever, and no
read was served. The simulator had found this, and had been made to wait until the judge forgot its predecessor.

A symptom that moves with the role and a second fault look the same to the primary that has them. So any rule that tells them
apart is a guess, and a wrong guess that never expires stops the cluster.

| Option | Trouble |
|---|---|
| Let the predecessor's excuse expire | It is then a fixed wait, with a guess about when it applies. |
| One fixed wait | Short, it lets the role flap. Long, the second fault in a day stops reads for that long. |
| Each voter backs off by itself | The role goes round five voters before any of them slows down. |
| Every voter's beacon carries the time left, and each takes the largest | A value does not decay while it is in flight, so a slow link would keep it up. |
| One wait that primaries pass on, which doubles and decays | Built. The others fell to reasoning. |

The wait is 128 beacons after the first handover. A verdict on late commits takes about as long, and its evidence gathers
meanwhile, so a second such fault costs no extra time. A fault that always follows the role settles at one handover in 18 s.
A higher cap would save handovers of a few milliseconds each, and would keep a primary that serves nothing for longer.

The call to take over carries the doubled wait, so a handover that fails does not lengthen it. Beacons carry it too, so a
fail-over does not reset it.

## Load

The deleted rule was also the guard against load, so load was measured. 0.4.0 with 8 replicas on 32 cores was offered 3 million
`trading` writes a second for 25 s, held 1.6 million, and had `checkpoint_after` at 256 MiB. In 28 samples no voter had missed a trial
commit, and nobody gave way. Syncs rose from 1–3 ms to 20–90 ms, on all voters alike, since they shared one disk.

On separate disks they would rise on one voter at a time, which the rule for slow disks takes for a fault within 0.4 s. The
simulator shows it, with checkpoints that slow each disk in turn.

| Option | Trouble |
|---|---|
| Ignore slow syncs during a checkpoint | A sick disk may never end its checkpoint. |
| Compare with each standby's slowest sync of the last minute | The first voter to take a checkpoint still loses the role, and one shared stall shields a sick disk for a minute. |
| During a checkpoint, compare with each standby's slowest sync beside its last one | Built. A standby that has taken none does not count as faster. |
