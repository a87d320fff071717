"""Promises 3 and 4: any client can grab a returned page within 1 s, even if the returning client goes idle, and the
answer is never `Empty` while a page has been free for that long.

Symptom: forty clients hold a whole pool of four servers. For 2 s they keep asking for a page, and are refused. They
stop, and half a second later each returns 100 pages. A client that begins 1.1 s after the last return finds that about
25 of them have kept one page. It gets the last of those pages about 3 s after their return.

Cause: a client that keeps asking passes for one that asks seldom, so it keeps a page for its caller for 5 s. At an
empty ring it reviews its demand only every 225 ms (`QUIET_BACKOFF_MAX`), and counts that gap as rest, although the
caller asked all the time (crates/protocol/src/client/policy/planner/mod.rs, `review`; seldom.rs, `observe`).

The bug shows if that client is told `Empty` while pages are missing, or still lacks some after asking for 0.6 s.
With --control nobody is refused beforehand.
"""

from _idle import trial
from _pool import main

main(lambda: trial("ask(2)"))
