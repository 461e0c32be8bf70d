# The archive

## The problem

A voter keeps 1 GiB of log by default, which is seconds at full rate. Rolling a backup forward was therefore nearly always
refused, and losing the site lost everything since the last backup.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the log comes from | A sixth node on the segment; the catch-up port; the `LOG` command | `LOG`. It works wherever TCP and TLS reach, needs no cluster key, and gives only acknowledged records. `changes` already moved between voters without a repeat or a gap, so both now share that code. |
| The files | A new append-only format; the voters' segments | The segments. Their reader already tells a torn tail from damage, and has been through the power-cut tests. |
| Whose log it is | The record chain alone; the epochs' tags; the cluster's id | The id, in the archive's label and behind each backup. Two young clusters both reach "write 5 of epoch 1", so the chain alone can splice strangers. Tags reach back only 48 epochs, and an archive that starts inside an epoch never sees its tag. |
| When to sync | For each piece from the socket; on a second thread | A second thread, which takes all that arrived during the last sync. Pieces are at most a few hundred KiB, so one sync each would hold a disk with 2 ms syncs near 130 MB/s. |

## A trap

An ordinary election's opening record uses no number. Resuming "from the next number" can start in the batch after it, and
the next record then names an epoch that the archive never saw. The tail asks again from the last number that it has, and drops
what it already holds by epoch and number together.

## Reading it while it grows

A bad batch with a good one after it means damage, because each is synced before the next is written. A reader that races the
writer sees the same: it reads a blank block, and then finds a later batch. Treating every bad batch of a live archive as its end
would let damage shorten a restore in silence. So the reader looks at the bad batch again. If a later one exists, this one
has been written by now, and is either valid or really damaged. Segments are only appended to, so readers need no lock.

## At the peak rate

`bench --workload trading --keys 300000 --writes 1500000 --reads 100000 --seconds 4` on a lab of six nodes, with `tidecast archive --report-every 200ms`
beside it, over loopback without TLS. The log grows by about 290 MB/s.

| The archive's folder | Writes a second | `send_to_serve` p50 | Reads refused | Most writes behind |
|---|---|---|---|---|
| No archive | 1.40 to 1.42 million | 117 to 184 µs | 0 to 0.12% | |
| In memory, standing for another machine's disk | 1.43, 1.41 million | 193, 248 µs | 0.03%, 0 | 128,000, 84,000 |
| On the disk that all five voters share | 1.34, 1.30, 1.04 million | 220, 64, 872 ms | 11%, 0.2%, 1.4% | 187,000 to 249,000 |

It kept within a fifth of a second of the primary in every run, so nothing was changed. On the voters' disk it is a sixth writer to a device
that five nearly fill, and it slows them.

## Files that go while it runs

A write and a sync succeed on a file that has no name, so the archiver reported writes that no restore could find. It now looks up the
label and the open segment after each sync and once a second, and every segment before each report.

Exiting on a loss and leaving the rest to systemd looked simplest, but fails twice. A folder with no label is refused for ever, and a
folder with no segments starts again from the oldest write that is kept: healthy in every report, and useless with the last backup. So the
archiver reopens the folder itself, and the label records the archive's first write. A loss that the voters cannot make good then fails
at every start, until somebody is paged.

The alert compares the archive's number with the nodes' own of a minute earlier. An archiver that cannot reach the cluster does not
know how far behind it is, so a gauge of its own lag would be silent when it matters.

## Going on after a gap

An archiver that had missed a write used to exit at every start ([K14](bugs/K14-archive-breaks-for-good.md)), so one reboot left the site without an archive until a person made a new one.

| Question | Options | Choice |
|---|---|---|
| Whether voters keep log for it | A slot that holds the log from the archiver's position; nothing | Nothing. A slot only moves the bound, and lets a dead consumer take the voters' disks. The log is [longer by default](retained-log.md) instead. |
| Where it goes on | A new folder for each stretch; the same segments | The same segments. Scripts and the unit keep their path, and each record names the number before it, so a reader finds a gap even if every other file has been removed. |
| How the gap is recorded | In the label; as a new kind of record; by the backup's name | By the backup's name. One rename stores the backup and records the gap, so no crash leaves one without the other. |
| From which write | After the backup's last; from the oldest that is kept | The oldest that is kept. With a log of hours, the other way would turn a gap of a second into one of hours. The price is that an archiver which is always slower than the cluster meets its next gap sooner, and stores more backups. |
| When to give a write up | Once all five voters lack it; once three do; three, and a wait | Three, and a wait of five minutes unless all five have answered. A voter that is rebooting may have the write, but waiting for one that is dead would leave everything unarchived. |
| What the alert watches | A counter; the time of the newest backup | The time, read from the folder. It survives restarts, and a counter that is already 1 at its first scrape shows no rise. |

These were chosen by reasoning, and only the chosen design was built.
