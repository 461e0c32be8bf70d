# The full size, on 0.9.0

## The question

One machine cannot hold 65 tables of 30 million keys, and [the last run on 65 machines](where-the-time-goes.md) was of 0.8.0. Since then the product has gained the voters' word, fetches that run side by side,
donors that are spread out, snapshots that load on several cores, a quicker restart and named fields. None of them has run at this size.

1. Do 64 followers of 30 million keys, each with its own memory and cores, serve 20 million checked reads a second in all, through a lost primary and ten wiped replicas?
2. How long does a cold start of all take?
3. What is the highest rate of writes that the network carries, and what can these machines not show?

The run keeps the shape of the last one, so that the two can be compared: five voters of 8 cores and 60 replicas of 5, in a binary tree.
I expect ten wiped replicas to take about 80 s where they took 155, a cold start to take about 200 s where it took 310, and the rate of writes to stay as it was.
