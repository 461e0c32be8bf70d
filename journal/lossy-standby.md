# A standby that loses most frames

**Problem.** Five simulator seeds in 100,000 left a voter that lost 80 to 89% of its frames refusing reads for good. Its repairs were lost as often as
the frames, so it always had a gap. It lacked too few bytes to turn to a donor, and only plain replicas did so for chronic loss.

**Options.** All figures are from the simulator. The first column is a standby among 65 nodes that loses 80% of 50 MB/s. The second loses 85% of a light load.

| Option | Time serving, heavy load | Time serving, light load | With two other standbys stopped |
|---|---|---|---|
| NACKs alone, as before | 3 to 12% | Under 1% | 44% of the writes commit. |
| It follows a donor in place of NACKs, as a plain replica does | Over 95% | Over 50% | None commits, since a donor gives only what is committed. |
| It follows a donor and sends NACKs, with the old test of chronic loss | Over 95% | 25% | Over 10% commit. |
| **The same, and a silence counts for little** | 98 to 100% | 63 to 85% | 16 to 84% commit, over 28 seeds. |

The old test asked for more than one gap in each `repair_retry`. Frames that are lost in a row make one gap, so the heaviest loss looked light. That is probably why an
[earlier try](outside-check-0.5.0.md) cured only two seeds of four. Now each frame that arrives wears the count down by a sixth of a gap at most.

The standby's NACKs cost little, because the donor usually comes first: it drew about 40 repairs in 30 ms, against 1,300 before.
In 10,000 runs that all ended by making the primary's machine a lossy receiver, none failed. The earlier rate predicts about ten.

**It does not back off while repairs arrive.** Only a repair of the first gap used to end the backing off, and four in five are lost. With two standbys stopped, 6 to 80% of writes committed, over 42 seeds. A larger frame of another kind had moved the scenario's first seed onto that tail.
Under heavy loss any repair now ends it, and 26 to 72% commit. The median stayed at 52%.

**Congestion is not chronic loss.** Seed 11 of `SlowTree.ATreeRecoversFromAWritersBacklog` failed before and after that change. Two replicas behind a full link
took their loss for chronic. Their transfers took the relays' links from the broadcast, so many replicas reported a fifth of their capacity, and the pace needed three seconds
to return. Gaps now count only while frames are not late. Over 120 surges, transfers fell from 17 to none, and the time spent refusing stayed at 0.78 s.
