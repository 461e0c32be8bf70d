# Journal

One entry for each design decision: the problem, the options, and what was measured. An entry's figures are from the
commit and the machine of its day. [docs/performance.md](../docs/performance.md) has the current ones.

| Entry | Question |
|---|---|
| [log-as-byte-stream.md](log-as-byte-stream.md) | Why is the log a stream of bytes, and not numbered frames? |
| [links.md](links.md) | What is the cheapest way to send a frame, and which kernel traps lie on the way? |
| [xdp-or-packet.md](xdp-or-packet.md) | Which kind of socket should be the default? |
| [apply-at-commit.md](apply-at-commit.md) | What does it cost to apply only committed writes? |
| [confirm-from-memory.md](confirm-from-memory.md) | Should a commit wait for the disks? |
| [repair-suppression.md](repair-suppression.md) | How are lost frames repaired without a storm of requests? |
| [pacing-and-shared-cores.md](pacing-and-shared-cores.md) | Why did 64 replicas on one machine collapse? |
| [applying-faster.md](applying-faster.md) | What made 64 replicas hold 1.5 million writes a second, and what limits them now? |
| [bursts-and-backlogs.md](bursts-and-backlogs.md) | How do replicas that share a core keep serving after a burst? |
| [frame-spacing.md](frame-spacing.md) | How close should frames be, when the replicas' spare time keeps changing? |
| [stalls-and-elections.md](stalls-and-elections.md) | Why were healthy primaries replaced? |
| [overrun-links.md](overrun-links.md) | Why did a backlog on slow links never clear, and what ends it? |
| [table-layout.md](table-layout.md) | How do 30 million records fit, with patches in tens of nanoseconds? |
| [overlay.md](overlay.md) | How does the primary decide a write while earlier ones are uncommitted? |
| [changed-bytes.md](changed-bytes.md) | Should a `PUT` be sent whole, or as the bytes that differ? |
| [log-on-disk.md](log-on-disk.md) | What do syncs, truncations and restarts cost, and what limits the bandwidth? |
| [acknowledgement-latency.md](acknowledgement-latency.md) | Why does an acknowledgement take over 500 µs, and what was tried? |
| [checkpoints.md](checkpoints.md) | When is a checkpoint due, and how does it finish at any write rate? |
| [snapshots.md](snapshots.md) | How is a changing table copied with no fork or pause, and how fast? |
| [resp-server.md](resp-server.md) | How does one thread serve many clients, in order? |
| [client-libraries.md](client-libraries.md) | What happens to a pipeline behind a refused write? |
| [bulk-load.md](bulk-load.md) | Where does an import keep its progress, and how fast is it? |
| [switch.md](switch.md) | How does the lab deliver a broadcast to 64 nodes in time? |
| [benchmark-method.md](benchmark-method.md) | How is every answer checked at full speed, and lag taken fairly? |
| [election-model.md](election-model.md) | What did Spin find in the election rules? |
| [simulator.md](simulator.md) | What did the simulator find, and what does it miss? |
| [torture.md](torture.md) | How are the promises checked from the clients' record alone? |
| [fuzzing.md](fuzzing.md) | Do the parsers, the log and the clock hold up to bad input and to the kernel's rules? |
| [planted-bugs.md](planted-bugs.md) | Which check catches which bug? |
| [separate-machines.md](separate-machines.md) | What did power cuts and the full size show on separate machines? |
| [operating.md](operating.md) | What did systemd, an upgrade and two cores show, and where did the tests spend their time? |
