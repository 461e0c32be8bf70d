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
