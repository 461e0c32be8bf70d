# A share that a login leaves free

In a drill on 0.8.0, a gateway that never cancelled its orders filled the table. A fill that opened a position then got `FULL`, and so did a kill switch whose key did not exist yet.

| Option | Verdict |
|---|---|
| A quota for each login or prefix | Not built. Every table would have to keep each sum, through snapshots and rewinds. |
| A lower limit for that login's writes | **Built.** A batch is of one login, so the sequencer picks its limits once for each batch. Nothing is stored, and replicas do not change. |

The limit covers new client names too, since a program that leaks those fills the table as well. Its values stop a little sooner than its names, so that it can restart and cancel.
Its existing names' records may still grow into the share, by up to 143 KiB each. Refusing that would refuse the very writes that remove its keys.

A limited login is refused whoever filled the table. That is the price of keeping no sums.
