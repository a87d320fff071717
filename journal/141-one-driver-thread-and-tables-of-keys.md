# One driver thread for each server, and a table of keys for each domain

**Status:** adopted. This entry was written afterwards, from the code and its tests. All options were compared on paper.

| Problem | Rejected | Chosen |
|---|---|---|
| A step from idle failed 30,000 transfers with "Resource temporarily unavailable". Each call into the driver started a thread, which is the suspected cause. The step was not repeated afterwards. | A permanent thread, which an idle fleet of 640 clients would hold 2,560 times. | A queue with at most one thread, which leaves after 10 ms without work. If no thread can be had, the caller does the work. A test counts the threads while 32 channels open. |
| A buffer owned its registrations. They kept closed clients' devices open, and a forked child that dropped the buffer deregistered its parent's memory. | Refusing the drop in a child, which would cure only the second half. | Each protection domain owns a table of keys, which records its process. The two lists that the process shares have no lock that a fork could leave held. |
| A buffer's first use pinned the buffer outside any deadline. | Pinning when the buffer is declared, when the domains are not yet known. | The first use starts to pin on another thread, and transfers are copied until that is done. |
| One client's revocation delayed every client's ping, because the node marked it as due at once. | More threads for revoking, which the firmware would serialise. | The revocation keeps its session's due time. It goes ahead of those that are not nearly due, and only its own client waits. |
| The channels to four servers could pin more than the usual limit of 8 MiB. | Refusing channels beyond the limit. | The channels to a server share 1.25 MiB, and later channels get smaller buffers. |
