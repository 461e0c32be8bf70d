# One client, several processes or threads

In 0.4.0, a forked child shared its parent's sockets, claim and request numbers. With four workers, 683 of 1,200 reads gave
another key's value. Java and Python threads shared native buffers in the same way, and could crash the process.

## Forks

A child is refused, and does not reconnect. It would have to claim the name to write, and that would fence its parent.
Ownership begins at first use, because a client that is made before a fork and used only after it was always right.

`getpid()` would add a system call to each `submit`. C++ counts forks with `pthread_atfork`. Python's own hook does not run when a
server forks from C, so Python keeps the process id in a page that the kernel wipes in a child.

Exits needed no change. Closing a copied descriptor sends nothing, the C++ client never calls `shutdown` or sends a TLS alert, and
redis-py calls `shutdown` only in the process that made the connection.

Readers looked safe, but were not quite: a child could inherit the lock on the list of mapped tables from another thread, and hang.
A fork now waits for that lock.

## Threads

A lock for each call is not enough, since `submit` and `next` are two calls, and one thread could take another's outcome.
Two other designs were considered and not built:

- A queue of outcomes for each thread. One thread would collect another's `full`, and so let later writes overtake it unseen.
- Making the second thread wait. It would hang if the first never came back for its outcomes.

So in Python the second thread gets an error. The other libraries have since got the first design, with the overtaking solved: see
[One client for a gateway](gateway-client.md). Python's reader has a list of idle C readers in place of a lock, which a child could inherit held.

## Cost

`benchmarks/bindings 20000 100000`, in nanoseconds a call, two alternating runs each. They are too noisy to show a change of under 20%.

| | Local read, 0.4.0 | Now | Pipelined write, 0.4.0 | Now |
|---|---|---|---|---|
| C | 264, 264 | 279, 311 | 701, 507 | 592, 728 |
| Java | 1,867, 1,600 | 1,747, 1,823 | 2,510, 2,122 | 2,602, 2,528 |
| Python | 8,518, 7,277 | 9,528, 4,916 | 8,532, 7,142 | 11,814, 6,204 |

C's local read is the same code in both, so its row shows the noise.
