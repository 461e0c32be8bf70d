# A primary that nobody can use

## The problem

A primary stayed for as long as its frames, disk and clock were sound, even if no client could reach it ([K890](bugs/K890-unusable-primary-stays.md)).

## The options

Only the chosen ones were built.

| Question | Chosen | Instead of |
|---|---|---|
| Who knows that a client port is dead? | The other voters, by trying it. | The interface's carrier, which misses a dead switch port and a firewall. Counting the primary's clients, which cannot tell an idle night from a fault. |
| What is a try? | Half a TCP handshake, which the node's program never sees. | A TLS login, for which voters have neither a password nor the clients' authority, and which would take a connection. So a hung accepting thread goes unseen. |
| How many must be better? | One standby, for 3 s. | Three standbys, which would leave the cluster down while the only renewed certificate is on a standby. |
| May a voter with a handicap stand? | Yes, and it then gives way. | Barring it. Certificates that were made together expire together, and a cut link strikes all five. |
| How does an operator reach such a primary? | A standby puts the request in three beacons. | A new kind of frame with its own retries. |

Voters notice a cut link between the sites 1.5 to 2.5 s after it fails, and retry a refused login every 2 s. The 3 s cover both, so that the first voter to notice a shared fault does not hand over to the last. They do not grow with `timers.scale`, since those delays do not.
