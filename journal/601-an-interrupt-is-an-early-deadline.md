# An interrupt is an early deadline

**Problem.** In Python, Ctrl-C took 30 s to end a read from a stopped server. The handler ran only once the call had returned.

| Option | Verdict |
|---|---|
| Make each call on another thread, and abandon it | It would go on writing to the caller's buffer, and each call would pay two wake-ups. Kept for the calls that borrow nothing: connecting, closing, `space` and `LocalPool`'s. |
| Repeat the call with short deadlines | A seal cannot be repeated, and a long transfer would never finish. |
| Pass a token to every call | It changes every signature, and `Read` and `Write` have no place for it. |
| Only look for SIGINT, and run the handler afterwards | A handler that merely sets a flag would fail the call, and one for SIGTERM or SIGALRM could not end it. |
| **Ask a function of the thread's every 100 ms, and then let every deadline pass** | Built. The others were only reasoned about. |

The paths for a passed deadline already let go of buffers, revoke writes and return pages, and the simulator checks those. It does not run the interrupt itself. Three things were new.

- A seal goes on in the background, and its deadline is far off, so it would succeed and leave a parcel that nobody knows. The interrupted caller posts a free, which waits for the seal's reference.
- A stream must not take the interrupt for a failed pool, and continue on disk.
- A call may wait for a lock that another thread's call holds. The main thread polls for such locks.

A handler now runs in the middle of a call, so one that closes the client would wait for its own thread. That close goes to another thread, and a handler's other calls give up after 1 s.

**A wrong guess.** Making the store's clock jump to the end of time seemed enough. But the store's pause is "until the earlier of the deadline and now plus a little", so reads slept for the whole 30 s. The test that interrupts each call against a frozen pool found that.

**Costs.** A call that does nothing, `tell`, went from 0.32-0.45 us to 0.61-0.85 us, since it asks which thread it is on ([the same runs](602-many-puts-and-no-copy-under-the-gil.md)).
The main thread writes both copies of a large parcel itself, because it cannot take memory back from the I/O threads. That was not timed.
While it waits for a channel, it loses its place in the queue every 100 ms.

**Not covered.** A failed read clears its buffer before it returns, which takes seconds for many GiB. The collection of a client that was never closed waits for its servers, and so does a write to a stream's overflow for its disk.
