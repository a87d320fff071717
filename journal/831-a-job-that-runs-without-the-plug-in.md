# A job that runs without the plug-in runs with it

Public bug reports about other shuffle services named cases in which a sound job fails, or idles, only because of the service. Five of them held for Keelring too. [A sixth](830-spark-rolls-back-what-it-can.md) has its own entry.

## Spark's writer kept the task's memory

A window failed with `SparkOutOfMemoryError`, because `RowBuffers` held up to 32 MiB and gave nothing back. With 200 partitions or fewer, Spark's own writer takes no execution memory at all.

The writer now sends its buffers when another operator asks, and then keeps to 2 MiB. Spark may ask from another thread, while it holds the lock of the task's memory. A lock around each row would cost every job time, and could deadlock against that lock.
So another thread takes back only the grant, and the buffers go with the next row. Taking no grant at all lost too, since 24 tasks could then have 768 MiB of heap that Spark does not know of.

## Invented hosts made Spark wait

Readers preferred the pool's invented hosts, and waited 3 s for them in any stage that also had a real preference. [The earlier fix](bug-spark-hung-on-partly-cached-rows.md) only made that wait end, and rejected Spark's own switch because Spark reads it before it makes the plug-in.
The driver now sets the field into which Spark has read it. That also covers adaptive execution's local reads, and the timer that revived offers is gone. Spark 3.5.1 is the oldest version in which we checked that those reads obey the switch. The cost is that outputs in files attract no readers.

## The library could not be loaded

Java loads a library only from a file, and a hardened `/tmp` is `noexec`. The plug-in now also tries Spark's local directories and the working directory. If the library cannot be loaded for any reason, that JVM is like one that reaches no server: its outputs go to files, and it logs the cure.

## Dask's writer and digest

Each output passed for a worker, so Dask's encoder wrote the schema and every dictionary once for each output. 40,000 labels and 300 outputs killed workers of 1 GB.
An input is now one stream of Arrow's, whose head has those once. A reader fetches one head for each run of inputs that share it. Sending each output only the labels that it uses would have changed the result's categories.
The split is now Dask's own in both steps, which costs one more copy of the table.

The digest made Python's objects of text and of nested values. Text that is not valid UTF-8 then failed a job that plain Dask runs. [An earlier fix](bug-dask-digest-failed-on-a-far-date.md) had caught one such exception.
The digest now goes by Arrow's layouts, and makes only `bytes`. A test of 15 kinds of value in 8 nestings showed that the old one also took nested times of day that differ by nanoseconds for the same.
We guessed that most of those columns would reach the digest. In fact Dask 2026.11 cannot shuffle a nested `ArrowDtype` at all, so only some are compared with plain Dask.

## A firewall forgot idle connections

Behind a firewall that forgets a connection after 20 s, the first calls after a pause took 3 to 10 s. Only the connections for pleas had early probes. Now every socket that a client dials sends TCP's probe after 15 idle seconds.
A probe has no data and no FIN, so [what a closed connection proves](705-the-wardens-fence-on-evidence.md) is the same. Closing idle connections by age lost: it needs a rule in each kind of connection, and costs a handshake after every pause.
We first changed only the dialer, and had missed that channels make their own sockets. A firewall that forgets sooner than about 17 s, or that loses its state, still costs those waits.

## Tests

`scripts/spark check neighbours noexec`, `dask_tests/test_plain_jobs.py`, `test_a_digest_takes_every_layout_and_value`, and `testing/known-issues/case firewall_forgets_idle_connections`.

Each failed on the earlier code. In single runs afterwards, the workers of the job with 40,000 labels peaked at 253 MiB, a turn of the loop that had waited for hosts took 0.2 to 0.4 s, and each call behind the firewall took at most 0.1 s.
Spark 3.5.1 passed `rollbacks`, `neighbours`, `noexec`, `plans`, `reruns`, `rows` and `caches`. For 3.5.2, whose resolver first took a third argument, the jar was only built.
