# Convoys of consumers

## The problem

Each consumer that was behind had a loader read and decode old log for it alone. After a replica's loss, 500 arrive at once, and most never gained on the log ([K2143](bugs/K2143-feeds-end-as-gone-after-their-node-is-lost.md)).

## Options

Only the last was built. The others were set aside on estimates.

| Option | Why not |
|---|---|
| Give each loaded page to all who wait within it | Each consumer still looks at every change. At 2.5 million changes a second, 500 of them need more than one thread has. |
| Let the loader move waiting consumers past pages with nothing for them | It helps only quiet prefixes. A consumer also leaves the line for each reply, and the loader must then go back for it. |
| Let the loader pack each consumer's changes into a buffer of its own | It needs locks, and a new bound on memory for stalled consumers. |
| A second sorter on each client thread, fed with old pages | Chosen. A sorter already bounds its memory, moves all quiet cursors at once, and lets a consumer come and go. |

## The design

A pass begins at the rearmost of four or more consumers, and moves whenever one at or past its end asks. It ends at the log's end, or when its consumers have reached the thread's first sorter, which has had their changes since they connected.

A convoy only saves work. Whoever it does not carry orders pages as before, so one straggler far back holds up no crowd, and a convoy that meets trouble just stops. A loader serves convoys first. Next come consumers whose cursor is not yet sure, since a sorter takes no others.

## Numbers

500 consumers asked one standby from cursors in the first fifth of 1.5 million changes, which lay on its disk. The lab had four cores of a busy machine, and each version ran once.

| Prefixes | 0.9.0 | With convoys |
|---|---|---|
| Quiet | 22.9 s, and 34.9 GB read | 0.6 s, and 0.25 GB |
| Each with a thousandth of the changes | 27.3 s, and 34.9 GB | 0.9 s, and 0.29 GB |

With a sorter of only 8 KiB, which drops most consumers from each pass, 200 consumers took 7 to 70 scans of the log, where they take about 170 alone.
