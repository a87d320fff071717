# An hour against the failure detector

An independent tester, a model that wrote none of the detector, tried for an hour to make a running client lose its pages or its groups, to give a page two holders, and to make a dead client's pages late.
The hour ran from 22:46 to 23:46 on four cores of a busy machine, with about 20 pools side by side. It began at commit 33e8dd19, and followed the fixes through e1573f9f and 5f7fb01b to bebce6ee.

Every node, warden and client was a process in a network namespace of its own, and nftables made the cuts. A holder wrote random bytes, put three parcels, and read five times a second.
In most trials another client kept taking, overwriting and checking every free page. Each trial ended with `keelring audit`.
The trials are in [`pleas/`](pleas/), with [each one's last line](pleas/results.txt). To run one as root:

    PYTHONPATH=testing/known-issues/cases/history KEELRING_BIN=target/release/keelring \
        KEELRING_ENDS_WITH_POD=/proc/sys/kernel/random/uuid target/python/venv/bin/python journal/runs/pleas/hour.py grown,1

No read gave wrong bytes, and every audit passed. In the record, a line follows the heading of the latest build when its trial ended, so a long trial may have run on the build before.

## What was found

| Trial | What happened | Cause | At bebce6ee |
|---|---|---|---|
| `grown,1` | A pleading client lost its pages 30 s after one warden became three. | A client found wardens only on its servers' rolls, which it could not read. | Fixed. |
| `replaced,1`, `new_address,2,3` | It lost its group too when most wardens got new addresses. | The same. | Fixed. |
| `lost_homes,3,3`, `few_homes,12,1` | A member whose seats had gone with their servers' memory lost its group in a pause of 20 s. | Without a seat it had no lease. | Fixed. |
| `homeless_leader` | The same, with a chosen lease of 300 s, a pause of 80 s and a new leader. | That leader never saw the chosen lease. | A known issue. |
| `upgraded,1` | In a pool that 94b4ce5a had formatted, a pause of 20 s cost the pages and the group. | The region keeps its lease of 4 s, and only a format changes that. | Open. The changelog says so. |
| By reading | After pleas of over 2.3 hours, a client that renewed again could be fenced without the 4 s. | A heartbeat covers at most 8,192 s. | Fixed, with a unit test. It was not tried on processes. |
| `keys,2,3` | A kill 0.3 s after `key retire` took 30 s. | The warden checked the key before the FIN. | Fixed. |
| `far_fork,2,3,50` | A kill took 30 s if the process had forked while it dialled the wardens. | The child kept that socket. | Fixed. |
| `server_alone,1,3` | An evicted member kept its group for as long as it reached no server. | Its calls showed it present. | Fixed. |
| `paused_grown,1` | A stopped process with a lease of an hour was killed after a rolling restart of the wardens. Its pages were not back in 50 s. | It could not connect again. A kill in a cut of 6 s also waits for the lease. | A stated limit. |
| `long_outage,3,3` | A process with a lease of an hour was killed in an outage of 11 minutes. Its pages were not back 50 s after that. | The wardens forget an end after ten minutes. | A stated limit. |

Reading the code predicted most of these. The random mixes found nothing.

## What held

Most cases were run between one and four times. The lease was 30 s, and many were repeated with 4 s.

| Kind | Cases |
|---|---|
| Cuts | 20 s from everything, dropping, rejecting and one-way. From the servers alone for 45 s and for 700 s. A warden with a server for 150 s. A changing minority of deaf wardens. |
| Pauses | 20 s, and trains of them with runs of 20 ms between, while nodes restarted or all connections were reset. 100 s under a lease of an hour. |
| Poor conditions | 35% of packets lost, a link of 20 kbit/s, the idle class beside three busy loops, a client without files, and nodes that lived for 0.1 s. |
| Wardens | One, three and five. A minority, a majority or all were paused, cut off, killed or wiped, while a client pleaded or was paused. |
| Relays | A killed relay cost a paused client nothing. A kill behind a relay or a NAT took 30.5 s at most. |
| Kills | The pages were back within 4.6 s: with a lease of an hour, a forked or spawned child, an `exec`, no leader, just after the first grab, and for 300 clients at once. A dead machine's took 30.5 s at most. |
| Groups | A killed member's group ended in 6 s, and in 10 s beside a silent server. |
| Two holders | Writers were paused, cut off one way or evicted around the end of their leases, while another client took and checked every free page. |
| An older client | One of 94b4ce5a is refused, with a message that names both versions of the wire. |
| The history check | `faults`, `splits`, `storm`, `lone`, `operator`, `silence` and `wipes` were clean for 120 s each. A copy of the check had the default lease, only Python clients, and silences of up to 19 s. It excused a lease only beyond 20 s. |

## Lines of the record that are not faults of the product

- `doctor` names a pleading client as a warning, and exits with 0. The first trials expected a failure.
- A client that is out of files gets `OSError` from reads that need a new connection. It lost nothing.
- After the loss of all wardens' disks, a list gives `PartlyLost`, although the parcels can be read.
- `outage_then_pause,1,1` cuts the only server and the only warden off for 60 s, which [nobody can tell from a dead machine](../../docs/promises.md#what-a-lease-survives).
- `key retire` rightly refused beside a client that was cut off, which ended the first `keys`. The first `few_homes` took the report of a lost lease for the list's answer, and the first `fleet` did not fit its nodes. One `old_client` imported the new package by mistake.
- The first two `late_writers` were weak, because their writers seldom got pages. The drains of `few_homes` never finished beside the paused client.

RDMA, distant wardens, C clients, and upgrades from formats 7 and 11 were not tried.
