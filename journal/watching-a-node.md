# Watching, stopping and restarting a node that may be stuck

In 0.3.0, `INFO` ran a closure on the node's thread and waited. With that thread stopped by `ptrace`, `INFO` and `/metrics` hung, and so did every reader on the same client thread.

## Published state

| Option | Why not, or why |
|---|---|
| Publish on every turn, as Aeron's counters are | A report needs a system call for the ring's drops, and a copy of the directory. A turn can be shorter than either. |
| Publish on a timer | `INFO` would no longer reflect the same connection's last write, which scripts rely on. |
| Publish when a flag is set | Chosen. A turn pays one load. `INFO` sets the flag and is parked like a read, and the steward thread sets it ten times a second. |

After 250 ms `INFO` answers from the last copy, corrected by the table's deadline, which any thread can read. Later requests do not wait at all.

Refusals are counted from the same deadline, by the node's thread when it next runs. So a pause of the whole process counts, although nothing ran during it, and local readers
need no shared counter.

## The watchdog

A restarted voter loses its seat, and with three seats lost an election needs all five. A plain `WatchdogSec` would turn a stall that the voters share, such as a paused hypervisor, into exactly that.

- Withholding pings only when it is safe does not help, because a frozen process sends none. So a voter turns systemd's timer off with `WATCHDOG_USEC=0`, and sends `WATCHDOG=trigger` itself.
- The stuck thread owns the link, so the evidence must come another way. The ring's drop counter shows that frames arrive, but not whose. The client port needs a password. The catch-up port
  is authenticated by the cluster key, and has its own threads.
- One witness is enough. A node with a fresh proof has heard of three joined voters that are running, and the stuck one is not among them.

A voter whose whole process stays frozen is therefore never restarted. The cluster carries on without it, and `status` says so.

## Two callers of `--can-stop`

A lock in the primary's memory is lost by the handover that stopping the primary causes. A lock in the log needs the `write` role, and would put a key in users' data. So the caller notes
its lock on a majority of voters and reads theirs in the same step. Any two majorities meet. Two callers at the same instant can both get a no.

## Who is on the other end of loopback

TCP has no `SO_PEERCRED`, and a Unix socket would break every documented `redis-cli -p`. `sock_diag` finds the peer's socket by its four addresses. Two of its answers are traps: a socket that has been closed
reads as root's, and a miss falls back to whatever listens on that port. Both are refused. The lab's nodes inherit a port of the host's network namespace, and an unprivileged lab sees root as nobody, so the lab
opens the netlink sockets before it makes any namespace.

## A 65-node test of `status` that could fail

It ran 65 nodes with a heartbeat every 2 ms, and wanted 44 of them serving under a 100 ms bound in one sample. Pinned to two busy cores, the lab's switch got a tenth of a core, fell seconds
behind, and half of the nodes never served. That is the only failure that was reproduced. The test is about the screen's layout, so it now uses a heartbeat of 50 ms.

## Under real systemd

The tests stand in for systemd with a socket. So the deployment guide was also followed on six emulated Debian 12 machines (QEMU, systemd 252), from the
package, with slow timers.

| Step | Result |
|---|---|
| Install, `init`, `systemctl enable --now`, `status` over TLS | As the guide says |
| The primary's thread and a replica's stopped by `ptrace` | Both were restarted after 10 s, and rejoined |
| Two voters' threads stuck and a third voter frozen, for 18 s | None was restarted meanwhile. One that stayed stuck after the others woke was. |
| `systemctl reload`, with a good and a bad passwords file | It succeeded, and it failed with the line's number |
| `systemctl restart`; `kill -9` | The table was kept; the node was started again |
| `packet` on an `active-backup` bond, and a change of its MAC | It went on serving |
| `xdp` with `xdp.conf`, on a virtio NIC and on the bond | It served; it was refused, but `serve --check` did not look, and now does |

The shared stall showed a race. Asking a frozen voter whether it serves took 7 s, and the asker acted on the pulse that it had taken before. Had
three voters woken together meanwhile, each would have found the others serving and given up its seat. It now takes its pulse again.
