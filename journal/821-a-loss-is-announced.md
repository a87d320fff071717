# 821. An event does not tell a program of a lost lease

**Status:** built and taken back. [The patch](a-loss-is-announced.patch) has the code and its tests.

## The problem

Promise 1 says that a client is told of a lost lease before any further call on that server succeeds. An error was the only way to tell it.
So an append that needed such a server failed with `LeaseLost`, although its stream had lost nothing. A read succeeded, as an exception to the promise.

No choice of errors can mend both. Let one server of two reboot, let a stream's copies be restored there, and let the other server die. If the program's next call is a read, it either fails although no byte is lost, or is the first to succeed on that server.

| Option | Verdict |
|---|---|
| A `Busy` that only gives the notice | It is true, but the read of a pair fails, against promise 7. |
| Fail only if the program held plain pages there | Returns are counted late, so some errors would still be false. A program with only streams would still not be told. |
| Tell the program by an event too | Built, as below, and rejected. |
| **Let the append report the loss** | Kept. It is what promise 1 demands, and a repeat of the append succeeds. |

## The event

`Client::lost_leases` gives a channel. The background thread puts each loss there before it starts that server's next lease, so before any further call there can succeed.
A stream with two copies or an overflow still keeps off the server while another will do. Otherwise it uses the server, and leaves the error to the next grab or call on parcels.

## Why it lost

A program that does not look at the channel can see a stream's call succeed before it sees the error. C and Python have no such channel. They have the count `leases_lost`, which rises before the next lease, and a warning in the log.
So the event would have weakened promise 1 for every program that exists, to spare some of them one error.
A stream with one copy and no overflow still reports the notice as a grab does, since its own earlier chunks may be among the lost pages.

**The patch's test** is `an_append_that_needs_such_a_server_succeeds_after_the_loss_is_announced`, with the planted bugs `loss-is-not-announced` and `shunned-server-stays-shunned`.
