# Only the wardens fence a seat, and only on evidence

## The problem

At 94b4ce5a every client and every warden timed the lease words, and any one of them fenced a seat after 4 s of silence. So the likeliest loss was plain.
Four servers and three wardens were cut from a client for 7 s, and the client lost all its pages. One client that was cut off together with a server evicted all others there, although those reached every warden.

A lease word does not say why it stands still. Each earlier fix had taught the detector to guess one more reason: a node that is behind, a queue of returning clients, a brief session, a distant holder, a watcher on the small side of a cut.
That took 1,389 lines and 41 planted bugs, and six ways to lose a lease were still open.

## The options

| Who decides, and from what | |
|---|---|
| Keep the guesses, and lengthen the lease to 30 s | The cut of 7 s then holds. But a killed process's pages take 35 s in place of 9, and a client that is kept out for longer still loses its lease. |
| Only wardens with a Raft leader, from lease words alone | A trial closed the two losses that a cut-off watcher caused, and not the plain cut. An election would take 1.5 s of the 5 s, and a cold start that waits for a warden would stop all reclaims. |
| An idle connection, and no time counts while the client's kernel answers | On paper. A kernel answers for a stopped or deadlocked process for ever. |
| Every client sends the wardens a heartbeat | On paper. That is 68,000 messages a second for 10,240 clients and three wardens, to say what the lease words say already. |
| **A plea when a renewal is late, a FIN for an end, and a poll outside Raft** | Chosen. It sends nothing while all goes well. |

### What a closed connection proves

A trial showed that a killed process sends a FIN, but a reset if it had unread bytes. A killed relay sends a FIN for a client that lives, and a forked child holds the FIN back. Hence:

- The warden sends nothing after the handshake.
- A living client ends the connection with `connect(AF_UNSPEC)`. That sends a reset even while a child has the socket. `SO_LINGER` would not, and could not be set beforehand, since a kill would then reset too.
- The client names the addresses that it sees, and the warden compares them with its own.
- The handler for `fork` closes the child's copies.
- A client that closes in good order sends the FIN itself. So a seat that it had to leave on a silent server does not wait for 30 s.

### Who the voters are

| Source | |
|---|---|
| The warden's own log | It may be old or empty, and the poll must work without a leader. |
| The roll of the seat's own server | A server that was down while one warden grew to three would let that one decide alone. |
| **Every roll that the warden can read** | Chosen. A voter is on most rolls before it votes, and silence counts only while half of the servers answer. An old roll of dead wardens stops all fences until a leader has corrected it. |

### Where the poll runs

Each server's thread could have polled for itself, which is 800 connections from each warden in a pool of 400 servers. In place of that the threads name their suspects, and the listener's thread sends one poll for all.
That thread also notices its own pauses, and so knows when it could not hear.

A first plan dropped any poll that took over a second. That shortens the lease by up to a second, and a distant voter never counts. Subtracting the poll's duration from each answer is exact, and needs no limit.

### The count of clients

The policy got its estimate of the clients from the detector's window. The wardens could publish that count, but a grab must not depend on a warden. So a client still samples the lease words after its own, on the same round trip as a renewal, and times nothing.

## What the model showed

[`verdict.pml`](../testing/models/verdict.pml) has outages, paused and replaced wardens, slow polls, and true and false FINs. It holds in 436,111 states, and in 1,473,897 with false FINs. Each of eight removed rules fails.

- **Thinking through replaced wardens found a hole in the first code.** A client is heard by two voters of three, and one of those is replaced by a standby that the client has never reached. That standby has heard no plea for hours, and completes a majority at once. A new voter's silence now counts only from its promotion.
- **Our first property was too strong.** It demanded that most wardens had been *running* for a whole lease since the last plea that most had heard. But one voter may have counted its lease before that plea, which it missed, and then be paused. A whole lease has still passed since that plea, which is what the promise says.
- The first version had 50 million states and took four minutes. Choosing outages and pauses within each step, and a lease of two steps, brought that down.

## What the simulator and an independent test found in the first code

| What happened | The cause | The fix |
|---|---|---|
| Wardens that came back from a cut fenced a pleading client at once. | A detector's own count of silence outlived the pleas. | A plea cuts that count back. |
| A member that had pleaded for long and then died lost its group early. | The whole time since its last renewal counted against the keep time. | A fence proves only 4 s. |
| A client that was cut off from its servers lost its pages 30 s after one warden had grown to three. | It knew only the first warden. We had foreseen this, and wrongly thought it too rare. | It asks the wardens that it knows. |
| A member whose seats had gone with their servers lost its group in a pause of 20 s. | Without a seat it had only 2.5 s after its last call. | It gets its lease. |
| A process that forked during a handshake with a warden kept its pages for the whole lease after a kill. | The child had the socket before it was on the list of those to close. | The client dials again. |
| An evicted member that was cut off from its servers kept its group. | It never read the map, and its calls kept it present. | Its calls do not count. |
| After pleas of over 2.3 hours, a client that renewed again stayed a suspect. | A heartbeat tells no longer silence, and no word had ever stood still for so long. | Such a renewal begins the count anew. |

## What stays of the old rules

| Rule | Why |
|---|---|
| No time counts without a session, or in the detector's own pause. | The keep-alive's 4 s rest on it. |
| A lease lasts 24 of the detector's round trips. | A reclaimer does not plead. |
| A warden that reaches fewer than half of the servers counts no silence. | A rack with one server and two of three wardens may lose its uplink for minutes. No plea gets in, and the poll has its majority. |
| No silence counts while a node says that it is behind. | It costs one line, and protects a client that reaches no warden. |
| A word is marked as suspected after 2 s. | A dead client's late renewal then loses. |

The tallies, the relay word, the sum of absences, the published distances, the clients' windows and staggers, and the clients' search for orphans are gone. Their words stay unused until the next format.

## What it costs

- A silent machine's pages, reserve and half-done moves wait for 30 s. So do a killed process's if it reaches the wardens through a NAT.
- Without most wardens nothing is reclaimed. Restarting most of them can add a lease.
- A client has one more idle connection for each warden.
- A client that is cut off from *all* its servers learns of new wardens only from those that it knows. If all of those go at once, it is no longer heard.

## Two lengths

One field had meant both "for how long a silent client is left alone" and "after how long it has surely stopped". With 30 s in that field, `is_still_leased` would have accepted a read 28 s after an eviction.
Every use but the verdict on silence now has the constant of 4 s: a transfer's check, the claims of a format and of the map, the wait after a reboot, the time that a fence proves against a keep time, and the least keep time.
The last of those is part of the replicated `apply`. A log of 94b4ce5a must replay as it was decided, so its commands keep the old rule under another name.

Clients of 94b4ce5a would fence a pleading client, and would trust a read for the whole lease. So the wire's version has risen, although the bytes of a region are the same.
