# Clients watch their neighbours' lease words

**Status:** adopted in `f213575`, and since rebuilt. Clients and wardens still time lease words on their own clocks. Which seats a client reads, and which
time counts against a lease, were replaced by decisions [51](51-silence-counts-only-with-evidence.md) and [52](52-each-client-watches-sixteen-successors.md). [The protocol](../docs/protocol.md#the-failure-detector)
describes the present detector. This entry was written after the fact, and describes the detector at `f0d1979`.

## The problem

Somebody must notice that a client has died, although the servers run no logic and clients never talk to each other. A dead client's pages are due back within 5 s
after its lease. A pause of 2 s, or an outage of the server, must cost nobody a lease.

## The options

The costs were worked out on paper, for 640 clients, 4,096 seats of 8 bytes, and one scan every 300 ms.

| Option | READs from each server | Verdict |
|---|---|---|
| The lease word holds a time of expiry | | Clocks would have to agree, and every lease would expire in an outage. Not built. |
| Only a warden watches | 0.1 MB/s for each warden | Recovery would depend on one special process. A warden exists, but is optional. |
| Every client reads every seat | 70 MB/s | The cost grows with the fleet times the seats. Not built. |
| Each client reads the 16 seats after its own, and every seat when one of those stops (`f213575`) | 0.3 MB/s while all is well | If a watcher died just before it reclaimed, the lease was timed again from zero: 3 of 800,000 seeds. |
| **The same, and every seat at each eighth scan** (`1c26162`) | 9 MB/s | Chosen. |

## The choice

A failure detector counts only time in which it was running and the server was answering. A gap of over 750 ms between two scans counted against nobody.
The simulator's ordeals kill half of a fleet, and then all of it:

    keelring-lab sim --suite ordeals

## Wrong guesses

- We thought that widening the watch on any sign of trouble was the careful choice. Under overload it made the overload worse, and 711 leases were lost
  ([decision 13](13-refuse-early-in-a-shortage.md#the-same-disease-among-failure-detectors)).
- We timed a lease from when a change of the word was *seen*, while its holder timed it from when the CAS was *posted*
  ([decision 32](32-the-heartbeat-tells-the-time.md)).
- We thought that a client could renew whenever a detector could read. A slow server, or a server that keeps restarting, can answer the detector and still keep a client out.
