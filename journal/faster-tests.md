# A shorter run of the tests

## The problem

`scripts/test` took 40 to 46 minutes on 32 cores, and failed by chance in three runs of eight. It built and linted first, and then ran the labs, which mostly wait. The aim was 20 minutes.

## Where its time goes

These are from one virtual machine whose host withheld 15 to 40% of its time, so they are high.

| Stage | Processor minutes | Note |
|---|---|---|
| The plain build | 88 | With an empty cache. Each sanitizer's build has as many files. |
| The fuzzers, with their build | 24 | |
| The models | 50 | The longest search is one thread. |
| The main labs | 68 | They took 20 minutes beside the builds. |
| The simulator | 15 | Under the thread sanitizer, one of its eight parts takes over 10 by itself. |
| clang-tidy | 173 | The analyzer took 91 of a test file's 99 s, and 13 of another file's 19. |

## What changed

| Change | Gain |
|---|---|
| No analyzer on tests and on `testing/` | Nine tenths of a test file's lint |
| `ccache`, with paths relative to the checkout | A checkout that compiles what another has costs only its links. It gains nothing on a new machine. |
| spdlog as a shared library, and out of the server's headers | It was compiled into every file of `resp` and `node`, of which one of 142 lines took 23 s. The thread sanitizer still needs it compiled in. The gain was not timed alone. |
| The lab tests take the client library from the main build | Each of 11 workers built it. Three tests still do, since that build is their subject. |
| Lint, models, fuzzers, sanitizers' builds and the simulator run beside the labs, in the scheduler's idle class | They use the cores that labs leave. A lab's thread takes a core from them at once. |
| Tests that judge speed are `scripts/test timed` | The narrow links, two tests of lag and the strict demo no longer need the machine to themselves. A test that the bounds on lag are true stays required. |
| The simulator's tests run in eight parts, and the three longest unit suites in four. Each part of the simulator lists the coverage marks that it missed, and `sim_marks` fails if one is in every list. | The simulator took 207 s on a busy machine, from 15 minutes. |
| The models and the simulator start first, and the wide jobs fill the cores that they leave | The longest search no longer begins after the lint. It was not timed alone. |
| The simulator no longer runs under the thread sanitizer | It starts no thread, so that could find nothing. It was the longest job, at over 80 processor minutes if its parts were alike. |

## Tried and left

- **Precompiled headers** saved 13 to 53% on the five sampled files that are no tests, and under a fifth on the two largest. They hide missing includes, and gain nothing once `ccache` is warm.
- **One Clang build for the address sanitizer and the fuzzers** would save the fuzzers' build. But their counters would slow the labs, which have timers.
- **The analyzer only on what changed** was not built, since a run does not know what it should compare with.

## What is left

The aim is not met. With a partly warm cache, all but the last jobs took 20 minutes. Those are the sanitizers' unit tests and labs, the power cuts and the demo, and the thread sanitizer's `disk_test` alone takes about ten more.
The next steps are to split that test, to make the lint cheaper than its 170 processor minutes, and to run the sanitizers' tests beside the labs. With an empty cache, three whole builds come on top.

## After 0.9.0

A model that reviewed 0.9.0 named these savings, and these causes of failures by chance. None was timed alone.

| Change | Why |
|---|---|
| `disk_test` runs in four parts, and the thread sanitizer's tests start first | That one test took ten minutes at the very end. |
| The last jobs wait only for the builds that they need | They waited for the lint, the fuzzers and the models, and most cores then stood idle. |
| Sanitizers build no benchmarks, and the thread sanitizer no tests of the simulator | Those never ran. |
| The searches of `word.pml` run with the other models | They ran among the labs, at full priority. |
| Each of pytest's workers pins threads to cores of its own | Several tests all chose core 0, where a thread that yields gets no turn beside a busy one. |
| Labs of 32 replicas or more take turns | They starve each other. |
