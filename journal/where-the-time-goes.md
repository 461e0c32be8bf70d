# Where the time goes

## The questions

The full size last ran on 0.4.0, with a sixteenth of the reads. One machine cannot hold 65 tables of 30 million keys, so these questions about release 0.8.0 need 65 machines.

1. Do 64 followers, each with its own memory and cores, serve 20 million checked reads a second in all? What rate of writes holds beside them?
2. How long do a start, a load, a lost primary, ten wiped replicas and a cold start of all take, beside the least time that the same machines could need?
3. In each phase, when have half, 90% and all of the machines finished, and why are the last ones last?
4. Until then, what shares of the time go to computing, sending, disks and waiting?
5. Which of the limits are the product's, and which are the network's?
