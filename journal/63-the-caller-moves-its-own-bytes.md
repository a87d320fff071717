# The caller moves its own bytes

**Status:** adopted, in e0a9b81. [docs/transfers.md](../docs/transfers.md) describes the result.

## The problem

Every byte of a page went through the client's one background thread, and was copied two or three times on the way. One
client moved 1 to 3 GB/s however many threads it had. The same design also cost healthy clients their leases, in two ways:

- The data connection was a queue of the session, and a session's queues ended together. So a data connection that could not be
  dialled ended the working control connection, which could then not be dialled again either. That happened at the limit of open
  files, when a name did not resolve, and under a flood of the node's port.
- 1,500 threads that each wrote 1 MiB queued 1.5 GB of copying ahead of the renewal.

## The choice

The calling thread borrows a channel, and posts and completes its own lists. The kernel copies between the socket and the caller's
buffer, and in the node between the socket and the region. A channel dials the address that its session is connected to, and fails alone.

One non-blocking state machine, `io/pipeline.rs`, serves blocking calls and futures, over TCP and RDMA. We considered three ways
to drive futures, and built only the last:

| Option | Why, or why not |
|---|---|
| The background thread watches the channels. | That is the old problem again. |
| The task that polls a future drives its channel. | A future that is not polled would keep a channel from its siblings, and nothing would wake it at its deadline. |
| An I/O thread for each server, which ends when it is idle. | Chosen. It also joins small transfers into one list, which made 64 of them in flight two to four times as fast as pipelined sockets. |

## The numbers

All runs are on a quiet virtual machine with 32 AMD EPYC cores, over loopback, against four servers of each system.

    keelring-lab data --rounds 1 --seconds 0.7

The old path is ce3033f with the benchmark of 57f65d6 applied to it. It ran in turn with the new one, three times. The host was
disturbed in the second and third runs of the new path, which shows in the second row. Each cell is write / read in GB/s.

| Case | Old path | New path | Plain sockets | memcached |
|---|---|---|---|---|
| 4 KiB, 1 thread | .031/.029, .047/.049, .038/.039 | .081/.058, .077/.075, .055/.047 | .056/.065, .075/.078, .054/.066 | .062/.094, .059/.067, .050/.051 |
| 4 KiB, 16 threads | .17/.16, .17/.18, .18/.18 | .52/.50, .24/.19, .43/.42 | .57/.62, .28/.27, .31/.39 | .52/.56, .19/.23, .43/.46 |
| 4 KiB, 64 in flight | | 1.0/.70, .84/.55, .86/.70 | .27/.33, .22/.22, .25/.24 | .28/.32, .20/.32, .24/.22 |
| 256 KiB, 1 thread | .81/.94, .47/.79, .76/.74 | 1.4/1.0, 1.5/1.2, 1.7/.9 | 1.5/1.9, 1.3/2.1, 1.4/1.7 | 1.5/1.5, 1.2/1.3, 1.2/1.7 |
| 256 KiB, 8 threads | 2.2/2.8, 2.0/2.9, 1.4/2.2 | 8.2/7.5, 7.6/7.7, 8.1/7.1 | 8.7/10.4, 8.8/10.1, 9.0/11.9 | 7.2/8.0, 7.2/7.4, 7.5/8.1 |
| 8 MiB, 8 threads | 1.4/2.6, 1.5/3.2, 1.4/2.6 | 13.1/10.8, 12.5/8.9, 14.0/11.1 | 9.8/10.9, 9.7/11.1, 10.7/11.4 | 10.3/12.0, 10.5/11.9, 10.7/12.2 |
| Median us of a 4 KiB read alone | 147, 71, 91 | 60, 38, 59 | 38, 28, 33 | 31, 37, 53 |
| The same beside 8 bulk threads | 694, 623, 713 | 42, 48, 44 | 132, 142, 135 | 134, 147, 145 |

The time of a lone 4 KiB call has two modes, near 35 and near 120 us, in every system. We take those to be a server thread that
wakes on the caller's core and one that wakes on an idle core. So single-thread figures vary by half from run to run.

## Options that we tried

These are single runs of 57f65d6 with `--seconds 0.6`, in one sitting, except where a commit is named.

| Option | 4 KiB, 16 threads | 256 KiB, 1 thread | 256 KiB, 8 threads | Small read beside bulk, us | Verdict |
|---|---|---|---|---|---|
| `--channels 4` | .34/.32 | 1.8/1.0 | 8.4/6.9 | 43 | Threads wait for a channel. |
| `--channels 8` | .50/.48 | 1.7/1.2 | 8.4/6.8 | 45 | **Chosen for small transfers.** Bulk keeps four. |
| `--channels 16` | .51/.48 | 1.8/0.9 | 8.6/7.0 | 42 | No better, for twice the connections. |
| 8 channels, and twice the node's threads | .57/.51 | 1.6/1.2 | 8.6/6.6 | 42 | Too little for eight more threads. |
| 8 channels, and `TcpChannel::spin` of 100 us | .74/.85 | 1.7/1.1 | 8.4/7.8 | 103 | Fastest with cores to spare. But it spends a core for each waiting thread, and our users' cores are full. |
| The node prefetches the pages of a READ (d1e767c), three runs in turn | | reads 1.0, 1.2, 0.9, against 1.0, 1.0, 1.0 | reads 7.5, 7.7, 7.1, against 7.6, 5.9, 7.1 | | No gain. Removed. |
| Channels replace BBR, which paces, with Cubic (f9a9316), three runs in turn | | reads .9, .7, .8, against .9, 1.1, .9 | reads 4.7, 4.7, 6.1, against 4.7, 6.1, 6.3 | | Writes of 8 MiB gained 5 to 30%, and these lost. Removed, since it also overrides the operator. |

## What was missed, and our wrong guesses

The goal was 0.75, 0.5, 0.7, 0.7 and 0.7 of plain sockets for the five blocking cases in the order above, and to be ahead of memcached everywhere.

- **One thread reads 256 KiB at 0.5 to 0.6 of plain sockets.** With eight threads the share is 0.60 to 0.76, so that goal is met in some runs only.
  We guessed at cache misses on scattered pages, at the client's sleeps, and at pacing. The last three rows above tried each, and none was it.
  With `--servers 1` the share is 0.96, because plain sockets are then slower and we are faster. That points at where the scheduler puts the
  server's thread, but we have not shown it.
- **Blocking reads are behind memcached** by about a tenth, and by a third in that case. Writes are level or ahead.
- A later sitting on a more disturbed host had single-thread 4 KiB reads at 0.62, 0.72 and 0.91 of plain sockets.
