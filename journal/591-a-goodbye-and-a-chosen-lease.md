# A node says goodbye, and a client chooses its lease

## The problem

In a trial as a new user, a node's restart of 1 s failed a read whose deadline was 30 s. A stop of 6 s, as at a breakpoint, cost a sort its pages.

## Restarts

| Who waits | |
|---|---|
| Every transfer, until its deadline | A lost rack blocks the survivors' workers. It is now the option `patient_transfers`. |
| Transfers whose connections are refused, and not lost | A node that has crashed refuses them too. |
| Transfers to a server that the operator has announced through the wardens | `systemctl restart` and Kubernetes know nothing of that. |
| **Transfers to a node that has said goodbye** | Chosen. SIGTERM is enough. |

A node cannot know whether it will be back. So a rack that is shut down in good order holds transfers up once, until 10 s after the goodbye. A node that returns with other memory ends the wait.

The server still counts as silent, so parcels and streams go elsewhere as quickly as before. Only transfers that have nowhere else to go wait.

A goodbye as the socket's last bytes would not do. A client that is sending meets the reset first, and a worker finds its channel broken before the background thread has read anything.
So the node keeps everything open until its clients have hung up, for 850 ms at most. A client that takes longer has a closed validity window, and opens no channel.

## Leases

| Where a seat says how long its lease is | |
|---|---|
| Its client info | A late WRITE of an earlier holder can replace that. |
| The sequence number's three spare bits | A stale holder's FAA changes them. |
| A new word | It moves the layout, and adds a READ to scans. |
| Four bits of the client's id | Two live clients would share an id 16 times as often: twice a year, with 10,240 clients and 100 starts a second (calculated). |
| **Four of the holder word's 16 bits of generation** | Chosen. Only a CAS changes it, and detectors read it already for every seat that is overdue. |

That allows 15 lengths, from 5 s to an hour. One client's successive joins of a seat still differ in the word, since a join skips at most 256 generations.

The choice only makes detectors wait. The validity window, the keep-alive and the check after a transfer go by the pool's lease, so no argument about safety has changed, and an eviction or a format is as quick as before.
Groups needed nothing: a member is present while it has a seat that nobody has fenced.

A stopped client keeps its reserve too, so a full pool answers `Busy`, and not `Empty`, for as long.

## A trial

A Python process with two clients was stopped by SIGSTOP for 12 s. The one with `lease=60` then read its pages and its parcel, and the other got `LeaseLostError`. With both nodes stopped by SIGTERM for 2 s, a read succeeded after 2.8 s.
