# Two sites on separate machines

## The question

Across a round trip of 30 ms, with real power cuts, does a switch or a promotion lose a confirmed write? Does a rolling upgrade?

Two sites had run only on one machine, where all ten voters share one kernel, one clock and one disk, and the lab stands in for the distance.
Eleven machines are the fewest that give each voter its own, and keep the clients' record away from the faults.

By [the promises](../docs/reference/promises.md#two-sites), the answer is wrong if any of these happens:

- A switch, a power cut or a step of an upgrade loses any acknowledged write, confirmed or not.
- A promotion loses a write that `WAITREMOTE` has confirmed, or keeps other writes than those up to the number that it prints.
- A write is applied twice, or a site serves a read after the other has taken over.

## The answer

**No confirmed write was lost, and only a promotion lost an acknowledged one.** No write was doubled, no read was stale, and no node ended unasked. A model that wrote none of the product made these runs.

Three pairs of sites shared the machines, so each power cut struck all three. The other columns add them up.

| Run | Power cuts | Switches | Promotions | Acknowledged | Confirmed | Lost, all unconfirmed |
|---|---|---|---|---|---|---|
| Switching back and forth, with [a fault in my script](#wrong-guesses) | 23 | 98 | 0 | 90,160 | 90,080 | 0 |
| The same, once that was mended | 20 | 510 | 0 | 250,880 | 250,810 | 0 |
| Losing a site | 8 | 28 | 16 | 339,740 | 336,235 | 2,890 |
| Losing a site during switches, and between two formats | 5 | 83 | 10 | 251,385 | 250,895 | 360 |
| A rolling upgrade | 11 | 6 | 0 | 223,945 | 223,920 | 0 |
| All | 67 | 725 | 26 | 1,156,110 | 1,151,940 | 3,250 |

Exactly the clients that had lost a write were told so, and `site lost` listed every such write. It marked 100 unanswered writes as resent, and just those were at the new site. Each run ended with ten equal hashes in each pair.

At the median, confirming an acknowledged write took 50 ms, and `site switch` took 0.52 s, of which a writer waited about 0.26 s. `site promote` took 0.4 to 2.9 s.

## The method

Each voter had a virtual machine with two cores, and the clients and the operator had an eleventh. The round trip was 33 ms between the sites, 4 ms within one, and 3 ms from the clients to a voter, so distance hid no early answer from them.
Each site was a mesh, as in `testing/separate-machines.md`, set up by the manual with TLS, `scale = 20`, a bound of 50 ms and a checkpoint after 8 MiB.
The program was `03c85ecc` with the fix of K2020, and the next release was `bd0b6ca6` with `testing/next-release.patch`. [The scripts](../experiments/two-sites-apart.patch) ran first in namespaces, where every stage held too.

- **The pairs.** One was strict and one was not. These machines' power cuts keep direct writes, so the third pair, also not strict, ran with `O_DIRECT` removed by a preloaded library. Only a sync saved its log.
- **The record.** Each pair had three Python clients, which together made about 700 writes a second. Each write put a key of its own, raised a count, and put 500 bytes in a key that was chosen with a skew. A second thread kept calling `wait_remote`. A bare connection read each of the ten voters every 20 ms.
- **The check** reads every key that was sent at the live site, switches, and reads them all at the other. Each client's kept writes must be its first ones, and equal its count. An acknowledged write must be missing exactly if a promotion skipped its number, and `READAFTER` and `WAITREMOTE` must refuse each client's first and last lost numbers.

The check found three planted losses:

| Plant | The check reported |
|---|---|
| Removing one confirmed key | That key, at both sites of all three pairs |
| Taking every acknowledged write for a confirmed one, after losing sites | All 2,890 lost writes |
| A warm site that skips its syncs for the last moment, and is promoted after both sites lose power | 180 confirmed writes lost |

## What the cuts struck

**Switches.** The operator switched again within 0.4 s of each switch, so that cuts fell before, in and after one. The second run cut one voter twice, one site 14 times and both sites 4 times. Its 33 failed switches needed no step but another try.

**Promotions.** After each loss, the old site started behind a cut link, where it served nothing. Then the link healed, and the operator listed its lost writes, seeded it and paired it again.

| The loss | Writes that `site lost` listed, for each pair |
|---|---|
| The live site's power | 15 to 25 |
| The link, and half a second later that power | 370 to 420 |
| Both sites' power, with fast or slow disks at the warm one | 15 to 55 |
| The live site's power, and the warm one's during `site promote` | 5 to 30 |
| The live site's power, after only the warm one had finished an upgrade | 5 to 25 |
| Only the link, while a strict live site ran on, with no statement | 1,525 |

Six more rounds struck during switches, which is 18 cases. In 7 the survivor was warm, and was promoted. In 11 it was live or held, went on alone, and lost nothing. In one of the 7 both sites were warm, and that promotion lost nothing either.

**The upgrade** went forward, back and forward at both sites, with a switch there and back while they ran different releases. Five cuts of a site or both found two releases within a site, and one struck a single voter meanwhile.
With slow disks, two more fell in `upgrade finish`, and five of those six commands got no answer. Three had taken effect and two had not, and running the command again settled each. The other three cuts followed going back and each finish.

## Found by reading

- [K2020](bugs/K2020-waitremote-passes-a-failed-guard.md): `WAITREMOTE 0` did not wait for a write that had failed its guard. The recorded clients could not have shown that, since they name a number.
- The cut during `site promote` took its answer, and the next try said only that the site was live already. The guide now says where to find the last number that was kept.

These cases held in a lab:

- `WAITREMOTE 0` waited for a resent write, a skipped `IF`, a `MULTI`, a claim and a layout.
- With three of the warm site's standbys paused, nothing was confirmed. A confirmed write survived a power cut of both sites together with two wiped disks at the warm one.
- With both sites warm, promoting either kept the last write. If the old live site was promoted, the other yielded. If its partner was, the old one stayed warm and stranded.
- In namespaces, both sites rolled forward and tried to finish while the operator kept switching.

## Wrong guesses

- **My first run spent much of its time with nodes down.** The script that starts a node after a cut took a killed one that was not yet reaped for a running one, and did nothing. The rehearsal's cuts were slower, and had hidden that. The run ended with four voters down, and passed once I had started them.
- **My first plant of skipped syncs showed nothing of the check.** The log began a new segment meanwhile, so all five voters rightly refused to start. With a larger `checkpoint_after`, their folders opened.
- **I expected two rounds of cuts during switches to reach a promotion.** All six survivors were live or held. So I added four rounds, with longer pauses, and slow disks in three.
- **My first rehearsal of the upgrade stuck,** because `serve --check` failed. It passed with larger disks and a smaller table.
- **I expected a strict partner to ask for a statement during a switch.** It cannot know of a switch that it has not copied. That is safe, since the other site is then warm, and does ask.

## What it could not show

- The load was light, and the tables held about 100,000 keys. So no copy was far behind but by a fault, and seeding took seconds.
- There were no plain replicas, local readers, feeds or archivers, and no client but Python. The bound was 50 ms, and not 1 ms.
- A power cut here kills every program and drops unsynced data. It tears no block, keeps direct writes, and leaves the kernel running. Any sync also saves all new names, which weakens it for three pairs on one disk.
- The link had a steady delay and lost nothing, and no clock was changed.
- Scripts stood in for systemd and the package, and the next release is made up. Going back came only before `upgrade finish`, as the manual demands.
