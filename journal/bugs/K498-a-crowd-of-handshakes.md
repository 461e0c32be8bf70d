# K498: a node closed TLS clients that it had kept waiting itself

Status: open.

## Found by

A trial of 4,000 clients on two shared cores, repeated with `benchmarks/reconnect.py`.

## How it showed

After a fail-over, two thirds of the clients were closed at the limit of 10 s for logging in, if the certificate had an RSA key of 4,096 bits.

## Cause

The thread accepted one connection for each step of a handshake, and a handshake takes several. So the whole crowd was soon accepted, and each client's time ran while the node signed for the others.

## Fix

The thread takes up to 16 steps before it accepts another connection. The rest wait in the kernel's backlog, where their time does not run. A client that has hung up by its turn gets no signature.

Each cell is one run on eight cores of an EPYC of family 26, half of them for the clients, with a sleeping lab. It gives how many of 4,000 wrote, and when half and all of those had. The two changes were not timed apart.

| Clients and key | Before | After |
|---|---|---|
| Stock, RSA 2,048 | 4,000 in 9.4 and 11.7 s | 4,000 in 5.8 and 10.8 s |
| Stock, RSA 4,096 | 1,337 in 8.6 and 31.0 s | 4,000 in 16.1 and 31.7 s |
| Python's library, RSA 2,048 | Not done when the run's 50 s ended | 4,000 in 10.5 and 17.3 s |

## Test

The benchmark fails if a client is closed. `test_a_client_that_has_given_up_its_handshake_costs_no_signature` covers the second change.

## Cost

A client that trickles its handshake can make each new connection wait for 16 cheap steps.

## Tries and wrong guesses

We expected the usual key to show it too. On four cores it closed nobody. The last client still waits over ten seconds. More threads for handshakes were not tried.
